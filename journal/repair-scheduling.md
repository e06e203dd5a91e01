# Repair scheduling under stress

The tests are in `crates/cluster-tests/tests/stress`. Every figure is from one run of a release binary
on tmpfs, on 20 cores shared with compilers and other clusters. The load average is given with each in
the early sections. Current figures are in [docs/repair.md](../docs/repair.md#measurements).

## Holding repairs in flight

The targets get `max_bytes_per_second = 1`, so each repair stops after its first block. An 8 KiB window
and projections of 24 blocks keep all four helpers' streams open: the counters showed 21,000 attempts
and 84,000 helper streams. The smallest window was 32 KiB; it was lowered, because projections that
outlast four such windows would have needed more tmpfs than was available.

Reading the code for this test showed three faults, fixed before the first run and so not measured alone:

- An attempt that waited for the ceiling saw neither a failed link nor that its segment had become
  urgent. It now wakes for both.
- Each waiter reserved its turn in advance, so cancelled attempts delayed later ones. Now only the head
  of the queue is charged.
- Throttled repairs commit together, so the status had no rate until the end. It now counts received bytes.

## Overwrites

3,000 repairs are held. 1,200 objects are overwritten with equal length or deleted, and their attempts
drain. 1,200 more change around the moment at which the rest are released. In one run (load 45), 579
repairs committed a superseded version; every repaired file equalled the gateway's own file of that
segment. With a 200 ms grace period every node ended with exactly the live segments. No fault was found.

## Paused helpers

Times are from the signal, polled from the targets' counters. A segment with four live helpers ignores
the ceiling, so restarts compete with commits at full speed. The goal is 2 s.

| Repairs | Paused | Load | First block | Every repair on a live chain | Last commit | All resumed after SIGCONT |
|---|---|---|---|---|---|---|
| 525 | one node | 46 | 0.86 s | 2.10 s | 2.34 s | |
| 525 | nodes of two operators | 46 | 0.94 s | 3.06 s | 3.42 s | 0.28 s (282 repairs) |
| 525 | one operator | 46 | 0.89 s | 1.08 s | 1.31 s | |
| 21,000 | one node, 30 s | 87 | 0.85 s | 1.96 s | 2.61 s | |
| 21,000 | nodes of two operators, 30 s | 77 | 0.85 s | 3.69 s | 3.74 s | 1.91 s (2,592 repairs) |
| 20,993, with keepalives | one node, 30 s | 250 | 0.92 s | 6.03 s | 8.60 s | |

The first repairs meet the goal, and the last ones mostly do not. The guess for two operators was that
an attempt moves from one paused helper to the other, and pays the 1 s silence timeout twice. It was wrong:
see "Why the last repair is late".

With 525 repairs, helpers drained in under 50 ms after the targets were killed, 1.0 s after they were
paused, and 1.2 s after the last deletion. With 21,000 they drained within 0.44 s of a kill.

Peak memory per repair was 124 to 127 KiB resident, over all nodes and above the empty cluster, plus 1.2
to 2.6 KiB queued in sockets (`/proc/net/tcp`: payload, without the kernel's overhead). That is with 4 KiB
blocks.

## Failure: live helpers looked silent

The first full run failed before its third pause, with nothing paused: after 60 s only 16,671 of 21,000
repairs had a block, and 89,892 attempts had blamed a live helper. The likely cause is that nice-19
threads answered keepalives: one late answer ends every stream of a connection, and the restarts add load.

A foreground task now answers input that a background connection leaves unread for 150 ms. It takes no
lock that it must wait for, so a thread that is preempted during a write can still look silent. The next
run reached 20,993 held repairs at load 250 with 623 such attempts. It was stopped for lack of time after
its first pause.

## Why the last repair is late

The full form then passed in all six runs on a less loaded machine, one of them without the 30 s waits. It
asserts progress, not times. The targets' logs showed all paused nodes excluded within 0.2 s of each other,
and the interrupted attempts were at most about 7% more than the chains through them, so few pay the timeout twice.

One fault was real. A helper's report of a paused predecessor was a message, which needed credit and queued
behind the failed attempt's blocks. A throttled target first received those blocks, and would learn of a pause
only from the catalog if none of its chains ended at that helper. The helper now aborts the stream instead.

The time until every repair is on a live chain, with the cluster's share of the 20 cores where it was profiled:

| Build | One node | Two operators | One operator |
|---|---|---|---|
| Report as a message, nice 19 | 2.45 s | 3.64 s | 6.50 s |
| Abort, `SCHED_IDLE` | 1.66 s | 3.95 s | 7.28 s (about 50%) |
| Final, run 1 | 2.76 s (50%) | 4.20 s (66%) | 7.44 s (55%) |
| Final, run 2 | 2.84 s (58%) | 3.91 s (49%) | 7.13 s (73%) |
| Final, run 3, the only one with idle cores | 1.65 s (53%) | 3.09 s (76%) | 4.44 s (78%) |
| Rejected: running attempts yield to starting ones | 1.81 s | 2.68 s | 4.46 s (about 55%) |

The noise from compilers is larger than the abort's gain, so that gain is not established. The rest is CPU time,
with a flat profile. In the best run the cluster restored 21,000 projections in 5.7 s after the detection. A restarted
chain fills its four windows at once, which by count is a third of the work of a 24-block repair, and the first
blocks of other chains wait behind that.

Letting running attempts sleep while more than 64 others had no block still missed 2 s, and restores no segment
sooner. Making the first helper wait after its first block would probably meet the figure, for the same reason
without a benefit, and was not built. **The 2 s goal is missed for the last of 4,000 or more restarts on one machine.**

## Memory with default blocks

| Window | Repairs | Resident | TCP memory of the machine |
|---|---|---|---|
| 8 KiB | 1,050 | 646 KiB | 40 to 195 KiB |
| 64 KiB | 525 | 682 KiB | 89 to 419 KiB |
| 136 KiB, which 120 repairs per node get by default | 315 | 1,289 KiB | 268 KiB |

The second row reached 1,097 KiB in one of its three pauses, and the third misses the goal of 1 MiB. Each helper
holds one computed message while it waits for credit. Waiting for credit before computing would save about
270 KiB, at the cost of overlap; it was not tried.

## The floor on a saturated host

A cluster and eight spinning threads share two cores; the floor is 20 MB/s (load 191, with keepalives).
The mean rate was 22.5 MB/s at half of the bytes, 22.2 at 90% and 17.2 at the end; 68 attempts blamed a
live helper. The tail misses the floor: only a waiting segment takes a foreground permit, and at the end
none waits.

Starved attempts now restart at foreground priority. With `SCHED_IDLE` threads, in alternating runs of one binary:

| Restart | 50% | 90% | 100% |
|---|---|---|---|
| On | 20.3 | 20.2 | 20.2 MB/s |
| Off | 21.1 | 21.4 | 17.2 MB/s |
| On | 20.9 | 22.0 | 21.8 MB/s |

"The floor is due" is no sign of starvation, because large attempts commit in bursts; the rule counts received
bytes. A target whose link carries less than a quarter of the floor restarts its last attempts once for nothing.
The cost for reads is in [thousand-processes.md](thousand-processes.md).

## Planted faults

Each was a temporary edit, and each made its test fail.

| Fault | Test | Failure |
|---|---|---|
| The target flips a bit after hashing, in 1% of segments | overwrites | a projection is "different: stripe 0" |
| 1% of dead segments are not deleted | overwrites, with collection | a node never reaches 2,200 projections |
| Links have a silence timeout of 1,000 s | pauses | 277 repairs stay in flight on paused helpers |
| Helpers wait 1,000 s for a silent caller | pauses, drain | 1,357 helper streams remain |
| Repairs of deleted segments are not cancelled | pauses, drain | 2,100 helper streams remain |
| Each helper stream holds 256 KiB more | memory | 1,259 KiB resident per repair |
| No foreground permit | floor | 0 bytes restored in 60 s |
| Nodes ignore their checkpoints | 996 nodes | all 13,008 projections are listed |

The floor's test prints its rates and fails only on starvation, so it passes with the slow tail. A unit test in
virtual time covers the restart rule.
