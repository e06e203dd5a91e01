# Repair scheduling under stress

The tests are in `crates/cluster-tests/tests/stress`. Every figure is from one run of a release binary
on tmpfs, on 20 cores shared with compilers and other clusters. The load average is given with each.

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

The first repairs meet the goal, and the last ones mostly do not. An untested guess for two operators:
an attempt moves from one paused helper to the other, and pays the 1 s silence timeout twice.

With 525 repairs, helpers drained in under 50 ms after the targets were killed, 1.0 s after they were
paused, and 1.2 s after the last deletion. With 21,000 they drained within 0.44 s of a kill.

Peak memory per repair was 124 to 127 KiB resident, over all nodes and above the empty cluster, plus 1.2
to 2.6 KiB queued in sockets (`/proc/net/tcp`: payload, without the kernel's overhead). That is with 4 KiB
blocks. The test with default 64 KiB blocks exists and has not been run.

## Failure: live helpers looked silent

The first full run failed before its third pause, with nothing paused: after 60 s only 16,671 of 21,000
repairs had a block, and 89,892 attempts had blamed a live helper. The likely cause is that nice-19
threads answered keepalives: one late answer ends every stream of a connection, and the restarts add load.

A foreground task now answers input that a background connection leaves unread for 150 ms. It takes no
lock that it must wait for, so a thread that is preempted during a write can still look silent. The next
run reached 20,993 held repairs at load 250 with 623 such attempts. It was stopped for lack of time after
its first pause. **The full form has not yet passed, and has not reached its whole-operator pause.**

## The floor on a saturated host

A cluster and eight spinning threads share two cores; the floor is 20 MB/s (load 191, with keepalives).
The mean rate was 22.5 MB/s at half of the bytes, 22.2 at 90% and 17.2 at the end; 68 attempts blamed a
live helper. The tail misses the floor: only a waiting segment takes a foreground permit, and at the end
none waits. Restarting starved attempts at foreground priority has not been tried.
