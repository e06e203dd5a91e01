# Repair scheduling

## The problem

Release 0.2 ran a task and a chain per projection, and chose helpers by a hash. On separate machines one
helper operator at a fifth of the others' speed gave 31 MB/s per node, and the same operator stopped gave 82.
A slow previous owner was always preferred to a chain. 0.3 MB objects rebuilt at 1.5 MB/s on 150 IOPS.
Three pacers, a starvation promotion and a delay controller had each been added for one benchmark, and with
readers their result was the fixed minimum rate.

One scheduler without I/O replaced them in "Schedule repairs in batches, by measured speed and without a
rate controller". That commit's parent has the old policy on the new chain interface.

## Options, in a throwaway model

Medians of three seeds for 996 nodes at the design load: MB/s per target; p99 of a 60 MB read in ms.

| Rate control | Result |
|---|---|
| The old policy | 58; 358 |
| The old controller alone | 60; 183 |
| A central controller on the p99 | 63; 197 |
| Priority at each resource, with a fixed window of 1 MiB | 74; 204 |
| **Priority, with a delay window in the transport** | **69; 156** |
| The same on 40 Gbit/s uplinks; with a minimum rate | 26; 163 and 28; 463 |

So repair has no controller and no minimum rate, and an alert replaces the guarantee.

| MB/s per target, 24 nodes at 1 Gbit/s | Operator at a fifth | Node at a fifth |
|---|---|---|
| That party stopped | 89 | 103 |
| A hash, as before | 27 | 30 |
| Two choices | 22 | 20 |
| Credits from helpers | 33 | 92 |
| Two chains per subset | 60 | 57 |
| Average speed per node and operator | 85 | 69 |
| **The same, and restarting slow chains** | **86** | **100** |

Duplicating or splitting the last repairs gained nothing (67 and 68, against 69), and batches sized by
measured speed lost (57). Ordering a chain by site gained only with two operators per uplink (60 against
47). It is not built, because the map has no sites.

## Tuning the real scheduler against a fluid model

The model is in `scheduler/tests`: one target at 125 MB/s, and 20 helpers that each give it 31. Figures are
simulated seconds for 4.5 GB, means of eight seeds; the target's link allows 36.

| Batch; policy | Healthy | Operator slow; stopped | Node slow; stopped | Previous owner slow; stopped |
|---|---|---|---|---|
| 16 MiB; helpers not omitted by speed | 60 | 112; 66 | 97; 66 | 62; 61 |
| 16 MiB; omission and restarts | 59 | 72; 66 | 63; 66 | 62; 60 |
| 8 MiB; helpers not omitted by speed | 48 | 88; 60 | 79; 58 | 50; 48 |
| 8 MiB; omission, no restarts | 46 | 61; 60 | 48; 57 | 53; 46 |
| 8 MiB; omission and restarts | 46 | 60; 60 | 49; 57 | 49; 46 |
| The same, with capacity kept for one chain | 46 | 60; 60 | 48; 56 | 46; 46 |

- **16 MiB was a wrong guess.** It leaves eight chains in the buffer budget, and each runs at the speed of its
  busiest helper. The limit is now 8.5 MiB, because a full segment's projection is just over 4 MiB.
- **Checking operators before nodes was wrong.** With a threshold of 0.85, an operator that noise had marked hid
  the slow node, and the worst seed fell to 0.56 of the stopped rate. The lower of the two ratios now decides.
- **Slow copies filled every slot**, so no chain was measured until the first had ended, 5 s later.
- A sample weight of 1/32 in place of 1/8 changed nothing.
- Choosing, of the next 4 or 16 groups, the one with the least busy helpers gave 48.3 and 48.8 s against 47.4.
  The busiest helper's total work bounds the time, and this postpones it.
- A stopped node costs more than a slow one, because its groups become urgent and all run first.

## The real processes in the deterministic simulation

`coravel-simulation table`, with 500 Mbit/s links and readers. A rebuild lasts only 4 to 5 s, so the first half
second, in which speeds are unknown, is a tenth of it. Each cell is the rate relative to the same run with that party
stopped. The chain and the read path also changed between the second and third rows.

| Scheduler | Operator slow | Node slow | Previous owner slow |
|---|---|---|---|
| Old | 0.21 | 0.28 | 0.19 |
| New, 32 batches | 0.96 | 0.88 | 0.82 |
| 16 batches; simultaneous samples summed; a slow node remembered | 0.86 | 0.84 | 0.95 |
| Busy preferred to slow; no restart in the first 450 ms | 0.91 | 0.99 | 0.90 |

With 200 reads per run in place of 100, and the next changes to the chain, the last row became 0.90, 1.15 and 0.97. So a
cell is uncertain by about 0.1. An operator paused half a second into the rebuild gave 0.82, which is one second lost.

**On 10 Gbit/s links the short simulated rebuild became slower** while the layers changed together: one round gave 306 MB/s
per node with 32 batches on the old chain, 188 with 16 on the batched chain, and 95 later. A batch of 4 MB then took
0.55 s without any "busy" answer, so the limit is per chain. Its cause was not isolated.

The logs showed four faults that the fluid model had not:

- 32 samples arrived in one tick, and an average with weight 1/8 kept only the last few.
- A slow node with one chain looks fast, got a burst of new ones, and was slow again.
- A chain that was still in its handshakes looked slow at the first tick.
- A "busy" answer ranked its node below the slow one, and used up the attempts that follow speed.

32 batches per target were 26 per helper with two nodes per operator, more than a helper's memory admits: 56 to
139 "busy" answers per 120 restored projections, and none with 16.

## What the minimum rate was good for

`SCHED_IDLE` threads yield to other programs too. On a machine that compilers kept at a load of 44 to 149 on 32 cores,
`bench rebuild` on tmpfs gave 165, 72 and 89 MB/s with the old policy, and 43, 37 and 47 with the new one, in
alternating runs. The read p99 was 450, 2,224 and 1,079 ms against 1,185, 721 and 1,051, which is noise. A node
needs spare CPU time. Segments with four projections keep their guarantee, because they run as reads.

## Starved helpers look unreachable

At a load of 90 the stress tests failed: live helpers were reported unreachable, and answered a probe within
milliseconds. Each report made every segment urgent for that moment, which lifted the rate limit for good. A segment
now becomes urgent only after a probe has failed. The long form, with a development build at a load of 100, still failed
before its first pause: of 20,149 attempts in flight 10,806 had a block after 60 s, and 6,263 had been interrupted.
It moved from 4 to 24 nodes per operator, because a target now holds its batches in memory.

## Repair by stripes

A helper's failure names no stripe, and a message holds several. The target therefore asks for single stripes, and
passes those that failed to the next subset: at most five requests per 256 stripes, with no search and no trusted
report. The target's own damaged copy is not a source. Three projections that are damaged in pairs (A and B in one
stripe, B and C in another, A and C in a third) thus stay unrepaired, although every stripe can be read.

## Planted faults in the scheduler

| Fault | Test that failed |
|---|---|
| No helper counts as slow | a party at a fifth of the speed |
| A helper's report excludes the named node | the Byzantine helper |
| Twice the buffer budget | the model's limit check |
| Stripes below the feature level | one whole projection per batch |
| Starved urgent batches are not restarted | the saturated cluster |
| No delay after "busy" | busy helpers |

## The resulting rules, as of 0.9.0

### Batches, helpers and priority

| A helper's memory | Limit | Beyond it |
|---|---|---|
| Messages, up to 816 KiB per batch | 34 MiB, and 18 MiB more for urgent repairs. Both grow with `max_helper_streams` above 512 | It answers "busy" |
| Read-ahead and receive windows | 90 MiB and 150 batches. A batch gets 6.75 MiB, falling to 3 MiB once 48 MiB are in use, and less from 60 MiB on. Gaps between records can double the read-ahead | The batch reads and receives one message at a time |

#### Batches

A **batch** is one request to one source for segments of one placement group, in commit order, so that
each helper reads a long run and the target syncs once. Digests and failures are per segment: one
irreparable segment does not stop the others. The target takes its groups in rotation, those with the fewest running batches first.

| Limit | Value |
|---|---|
| A batch | 8.5 MiB and 256 projections, or one larger projection. At most the listed backlog divided by twice `max_in_flight`, so that the last batches end together |
| A batch for a slow disk | 16 MiB and 256 projections, while eight fit in `max_buffer_bytes` |
| Batches per target | `max_in_flight`, within `max_buffer_bytes` |

### Choosing helpers

Five slots can help, so one is spare. Chains use one order of slots, and so the same connections, and the
running chains omit each slot equally often. Every 250 ms the target credits each chain's speed to its
four helpers and their operators. Only a slow helper is in every slow chain, so no peer's report is
needed. A speed expires after 30 s without a sample.

| Event | The target |
|---|---|
| A node or an operator is below 0.7 of the median speed | omits it, and restarts a batch whose remainder would take twice as long as a restart. After a restart the node counts as slow for 30 s |
| A previous owner is below 0.7 of a chain's speed | uses chains. It measures them with one batch in 30 s |
| A helper refuses connections, or sends no frame for `silence_timeout` | excludes it for up to 60 s, probes it every 200 ms, and omits its operator for 5 s. If it was the last helper, its slot becomes the first, which needs no link to the target |
| A helper is at its limit | gets "busy" at once, waits 10 to 160 ms, and for 100 ms prefers the spare unless that is slow |
| A helper lacks the projection, or a block of it | excludes it for this segment, and tries that slot's previous owner |
| A helper refuses the plan, or sends no data for `stall_timeout` | excludes it for these segments, and prefers others for 10 s |
| The digest is wrong | discards the result, asks its sources to verify their projections, and tries the other subsets. The helper that was in every failing subset is a last resort for 60 s |
| Fewer than four helpers remain | parks the segment, which then holds no buffer or stream, until a helper answers, the map changes or a backoff of up to 10 s passes |

A hop reports which earlier helper failed, so one pause does not make the whole chain suspect. A report
may be false. It rules out only that chain for the segment and makes the named helper a last resort, so
the subset without the reporter is still tried. A report of an unreachable helper lasts until that
helper answers a probe, and changes the order of the slots. From a segment's fourth attempt on, subset and
order are random. Every hop drops a batch as soon as its caller has gone.

#### Priority and rate

While two replacement operators rebuild, each treats only half of the groups as urgent. Every segment so has a fifth projection after about half of the rebuild.

Repair runs as class Repair, which yields to reads and uploads on each disk, CPU and link. A node's
background threads run under `SCHED_IDLE` while it takes part in batches, so a read takes their CPU at once.
A watchdog checks them every 200 ms, and gives them their normal share in these cases:

| Case | Until |
|---|---|
| A batch's target is 2 s behind 1.2 times its minimum rate: 35 MB/s, or what its backlog needs to end within 24 hours of the rebuild's or the process's start, whichever is later | That batch ends |
| A batch repairs by stripes, or its target runs a release before 0.9.0 | That batch ends |
| One thread got no CPU time for a whole check, or all waited 30 times as long as they ran | 1 s after the last such check |
| The process may not leave `SCHED_IDLE` again. It needs `LimitNICE=+15`, as in the packaged unit, or root. The log says so once | It restarts. A lower `max_in_flight` then reduces the delay of reads |

A helper on a busy machine counts as slow. Only spare capacity guarantees 24 hours. The alert
`RebuildTooSlow` fires when the elapsed time plus the backlog at the last half hour's rate exceeds them.

A segment with only four reachable projections goes first, and ignores `max_bytes_per_second`. A helper
counts as lost for this once a probe has failed, the catalog reports it down or its disk as failed, or it lacked a block of the
segment. So does a helper that is behind, above its watermark, for what it acknowledged before the leader last saw it start. Up to four batches of such segments run as class Read, beside the limits above. If one of these four is free, such a
batch of class Repair restarts as a read when it has received less than half of its bytes after 2 s.

Segments that are unlikely to be restored at present are **demoted**. While other segments are ready, they get one batch of
class Read if they are urgent, and one of class Repair if they are not and `max_in_flight` is above 2. Otherwise they use any free batch of class Repair, but failed
segments only while no other batch runs without a rate limit. Urgent segments of stalled groups also use any free batch of class Read.

| Demoted | Until |
|---|---|
| A segment that was parked after a source lacked a block, refused it or sent wrong bytes | Another slot is reachable, or `scrub start` retries it |
| A group of which a batch has received nothing for 2 s. If it is of class Repair and other segments are ready, it is aborted | A batch of the group ends without such a stall |

The scheduler holds only a window of the node's gaps. Each failure is recorded there, with whether a helper refused, lacked a block
or sent wrong bytes. The status calls a segment with damage in different stripes unverified until its repair ends.

When a helper reaches `stall_timeout`, the urgent segments of all stalled groups that use it are parked, and none counts as unrecoverable.
Once a batch has waited for half of that time, demoted segments use free capacity only while no batch of class Repair runs, and stalled batches beyond that limit are aborted, newest first. Each batch that
never waits for a third of `stall_timeout` raises the limit by one. Whenever the limit is reached and every batch waits for `max_bytes_per_second`, it admits one more batch, then two, then four, and so on.

## Release 0.2 under stress

The tests are in `crates/dev/cluster-tests/tests/stress`. Every figure is from one run of a release binary
on tmpfs, on 20 cores shared with compilers and other clusters. The load average is given with each in
the early sections. Current figures are in [docs/internals/repair.md](figures-0.9.md#repair).

### Holding repairs in flight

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

### Overwrites

3,000 repairs are held. 1,200 objects are overwritten with equal length or deleted, and their attempts
drain. 1,200 more change around the moment at which the rest are released. In one run (load 45), 579
repairs committed a superseded version; every repaired file equalled the gateway's own file of that
segment. With a 200 ms grace period every node ended with exactly the live segments. No fault was found.

### Paused helpers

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

### Failure: live helpers looked silent

The first full run failed before its third pause, with nothing paused: after 60 s only 16,671 of 21,000
repairs had a block, and 89,892 attempts had blamed a live helper. The likely cause is that nice-19
threads answered keepalives: one late answer ends every stream of a connection, and the restarts add load.

A foreground task now answers input that a background connection leaves unread for 150 ms. It takes no
lock that it must wait for, so a thread that is preempted during a write can still look silent. The next
run reached 20,993 held repairs at load 250 with 623 such attempts. It was stopped for lack of time after
its first pause.

### Why the last repair is late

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

### Memory with default blocks

| Window | Repairs | Resident | TCP memory of the machine |
|---|---|---|---|
| 8 KiB | 1,050 | 646 KiB | 40 to 195 KiB |
| 64 KiB | 525 | 682 KiB | 89 to 419 KiB |
| 136 KiB, which 120 repairs per node get by default | 315 | 1,289 KiB | 268 KiB |

The second row reached 1,097 KiB in one of its three pauses, and the third misses the goal of 1 MiB. Each helper
holds one computed message while it waits for credit. Waiting for credit before computing would save about
270 KiB, at the cost of overlap; it was not tried.

### The floor on a saturated host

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

### Planted faults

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
