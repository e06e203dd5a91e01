# Repair keeps the rate that its deadline requires

## Problem

Repair had a fixed, small share of each resource: a thirtieth of a busy CPU or disk, and a chunk per 200 ms of a busy link.
[A larger fixed share](repair-weight.md) costs reads on every rebuild, and still guarantees nothing. The only higher class was that of reads, which urgent batches used.

## Design

**One class.** `PriorityRepair` runs on the upload threads and connections, so the wire is unchanged and release 0.9.0 can help. It gets at most a third of a disk or of the class gate.
A helper cannot check a target's claim to be late, so it bounds the class instead. Urgent batches use it too.

**One controller.** A target integrates its required rate minus its received bytes, and runs one priority batch per 8.5 MiB of that lag. With spare capacity it runs none.
A starved batch is restarted with priority only if no batch has started for a second, because a restart discards work.

**Two rates.** The deadline alone would give the starved test's 400 MB five kilobytes a second, and a day without full redundancy. So there is also a minimum of 5 MB/s, a seventh of a node's design rate.
It may be out of reach, as with tiny segments, so it gets three batches at most. A lag behind the deadline's own rate can get all.

**The deadline** is 21 hours after a commit index: a group's assignment, or its watermark before the first gap. The catalog stores an index and a time for each quarter of an hour, and turns indexes into ages.
A new disk raises the index, and a replacement operator inherits the age of the loss. Only a node with over 3 GB of backlog asks.

| Rejected without building | Why |
|---|---|
| A date in each assignment | It omits missed commits and new disks, and enlarges every map |
| A constant rate of the node's data per 24 hours | It needs no state, but never makes up for an outage or a late replacement |
| A signed statement of lateness for helpers | The backlog is still the target's claim |

## Measurements

All are indications: single runs unless stated, on a machine at a load average of 70 to 100.

**CPU.** The starved test, on two cores with eight busy threads, restores 5.5 MB/s and passes. It had 3.2. Its urgent variant restores 20 MB/s.

**A killed node during a loaded rebuild**, scaled to four cores and tmpfs: 32 reads and 4 uploads a second of 15 MB. Three alternating pairs. A run has 65 to 126 reads, so its p99 is its slowest or second slowest.
The second binary also has other changes of that day. 

| Urgent batches run as | Read p99, ms | Upload p99, ms | Helpers' cores at the priority of reads |
|---|---|---|---|
| Reads | 226, 125, 90 | 896, 610, 647 | 0.76, 0.99, 0.75 |
| Priority repairs | 85, 39, 75 | 390, 506, 232 | 0.45, 0.42, 0.43 |

**One fault during the [full load's rebuild](../docs/reference/performance.md#method)**, with commit 5203f1a3 on 32 idle Zen 5 vCPUs and tmpfs. That machine is faster than the Zen 3 on which
[a killed node gave 186 to 238 ms](where-a-read-spends-its-time.md#a-failure-during-the-rebuild), and the old build did not run on it, so these figures show no gain. The fault comes 1.5 s after the operator's loss, and lasts 6 s.
Each cell has three runs, with the p99 of the 303 to 328 reads of the next 4 s, in ms.

| Process | Killed | Paused |
|---|---|---|
| A node | 56, 72, 56 | 59, 82, 59 |
| A follower | 58, 91, 55 | 62, 57, 62 |
| The leader | 674, 647, 634 | 643, 559, 639 |
| A gateway, whose load the other three have from the start | 77, 57, 55 | 74, 52, 50 |

No read failed. Uploads failed only on the faulty gateway, and in the last round of two runs: 23 and 11. The second time the tmpfs was found full, after eight rounds of uploads. Two such rounds on a new cluster had no failure.

**Simulated disks and links** of 25 MB/s, with one target and open-loop reads. The last column had shortened constants, so that the backlog was overdue.

| Reads offer | Rebuild, MB/s: at the minimum rate | Read p50; p99, s | Overdue |
|---|---|---|---|
| 90% of the disks, before the caches | 4.9 | 0.34; 0.88 | |
| 102% of the disks | 3.0, and 0.7 before [the disks' turns](saturated-disks.md) | 1.9; 3.1 | 3.8 |
| 90% of the links | 6.0, and 2.3 before the changes below | 1.8; 5.5 | |
| 102% of the links | 1.6 | 11; 18 | 4.7, with reads at 3.4; 14 |

Reads and repair together exceed the capacity in every row, so the reads' queue grows for as long as the rebuild lasts. That is the guarantee's cost. The "before" figures are of longer rebuilds.

**Real links** of 20 Mbit/s with a FIFO of 300 ms at each node, in a network namespace, with closed-loop readers of 4 MB objects.

| Readers | Restored, MB/s: before | After | Reads, MB/s: before | After |
|---|---|---|---|---|
| 4 | 0.067 | 0.47, 0.37 | 10.3 | 8.4, 8.8 |
| 16 | Received nothing in 100 s, with timeouts | Received 0.03, and 0.06 if overdue, without a timeout | 11.1 | 9.6 if overdue |

## Wrong guesses

- *Priority batches need no limit of their own.* Behind a disk that queues every class, they all timed out. They now fall to one after a timeout.
- *That limit can fall after 10 s without a message.* On a slow link this held it at one for good ([bug 1401](bugs/bug-1401-repair-behind-full-links.md)).
- *More batches get more of a link.* They shared one connection, because a pool grew only above 8 MB/s. A priority batch now adds a connection. Its gain was not measured by itself.

## What stands in the way

**A link gives priority repairs only TCP's share.** The class gate delays later classes, and never reads, so its third is a limit and no guarantee. Behind a deep FIFO that reads keep full, repair got 1 to 3% of a link.
The probable cause is that a new connection gains one packet per round trip of 300 ms. The fix is to delay reads while a priority batch is blocked. The gate's holds last 40 ms, and such a connection writes once in seconds, so that needs another signal.

**A disk's third needs a request that is always waiting.** One chain waits at four saturated disks in turn, and got 15% of them.

After a restart, a node dates damage that it has not yet repaired from the segment's commit, and so may take it for overdue.
