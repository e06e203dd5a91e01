# Hard disks

All figures are simulated, one seed each, on an unchanged disk model: 8 ms per seek and per flush, 180 MB/s, no cache.
[capacity.md](../docs/capacity.md#simulated-hard-disks) has the commands and the current figures.

## Repair

### The cause

An earlier run gave 39 to 47 MB/s per disk. It restored only 90 MB per node, so **about half of that shortfall was the run's start and tail**: batches shrink
over the last 272 MiB. With 360 MB per node and a separate figure for the steady phase, the counters showed the rest. The guess had been that the target interleaves
its batches, but its scheduler already finishes one before the next. The helpers read 2 MiB at a time, and sought 700 times per GB, which is half of their time.

Three nodes per operator, under the reads and uploads of an operator with 60 disks. Pairs are 60 MB / 0.3 MB objects; the latter have the same rate of requests, not of bytes.

| Cumulative | Steady MB/s | Whole run | Helpers' seeks per GB | Targets' seeks | Targets' flushes |
|---|---|---|---|---|---|
| Release 0.7.0 | 80 / 105 | 58 / 70 | 703 / 708 | 160 / 177 | 233 / 249 |
| A helper reads a batch as one run | 114 / 125 | 79 / 80 | 190 / 265 | 161 / 166 | 216 / 235 |
| Batches of 16 MiB that do not shrink; the least busy group first | 116 / 133 | 87 / 86 | 122 / 186 | 102 / 101 | 158 / 167 |
| Short sequential transfers ignored in the test for a slow disk (with placement runs) | 127 / 141 | 87 / 83 | 102 / 149 | 85 / 90 | 143 / 155 |

A run still consists of 1.25 MiB requests, so reads wait no longer: with eight nodes per operator, the p99 of over 400 reads was 148 ms before and 153 after, at 78 and 112 MB/s.
The order of writes and syncs is unchanged. Fast disks keep the short windows, whose buffers fit the CPU's cache; their steady rate was 527 before and 530 after.

### What failed or was left out

- The first test for a slow disk was the scheduler's depth. A series of small appends takes 0.4 ms each on a spinning disk too, and made it look fast.
- A helper that has no memory for a run takes short reads. Waiting for memory could deadlock chains.
- Keeping a group for several batches would share flushes, but would concentrate a target's load on five helpers. It was not built.

### Realistic groups were not simulated

The simulation keeps every byte in memory, so its groups have 17 to 135 MB per node, and a real one has 30 GB. Small groups overstate directory syncs. They also stay below the
512 MiB of unindexed data from which each commit writes an index frame. With a frame for every batch, a target's limit is 134 MB/s in place of 154 (calculated).

## Studies

200 instances of 0.3 MB in random groups cost 870 seeks. One group for all of them would be worse by itself, because four disks would each seek 200 times (calculated).
So there are two parts, which were measured only together: the gateway's placement runs, and the node's windows of 2 MiB.

| 8 nodes per operator, 1.38 studies a second per node of one operator | Seeks per study | p50 | p99 |
|---|---|---|---|
| Random groups | 870 | 7.3 s | 10.9 s |
| Runs and windows | 118 | 0.35 s | 0.58 s |

The first row is overloaded, and grows with the run. A run is as large as one full segment, so groups stay as balanced as with large objects once they hold many. Runs
grow with the gateway's history, so that a few hundred uploads still spread. Studies that arrive at one gateway at the same time interleave, and lose that share of their locality.

**The history alone was the wrong bound.** 680 uploads made runs of up to 21, which left groups empty and overfilled nodes of 30 MiB. Three cases in `tests/bugs` failed, and were at first
changed to restart the gateway. The imbalance depends on what the cluster holds, which only the leader knows, so its hints now carry a limit: a quarter of the median group, and a 128th of the
least free space. With runs of a `k`th of a group, the sizes of groups deviate by `1/sqrt(2k)`: 35% for a group, and under 4% for a node with the default 96 groups or more (calculated).
Runs reach their full size at 16 MiB per group and slot. The three cases have their original workloads again.
The limit costs a small cluster locality. The simulated groups hold 27 MB per node: their rebuild under study reads fell from 71 to 65 MB/s, and with uploads from 42 to 25, and the
studies' p99 rose from 0.63 and 0.68 s to 0.93 and 1.19 s. The other figures of this section precede the limit, and are the better estimate for an archive whose groups hold gigabytes.

A window may have been read before a record was appended. Each record from a window is therefore verified, and read by itself if that fails, so stale bytes never count as damage.

**The rebuild misses 100 MB/s under the design's bytes in instances**: 71 MB/s with the study reads, and 42 with their uploads too. By estimate, each of five disks reads all
of a run where four would do, windows overhang it, and each commit of small uploads takes a seek and a flush.

### Tuning does not reach the goal

Under that load, with full placement runs, reads and uploads take 30 to 40% of each disk. Steady MB/s per disk, for seeds 1, 2 and 3:

| Cumulative | Rate | Kept |
|---|---|---|
| Release 0.8.0 | 53, 39, 47 | |
| A gateway reads a group's small segments from the same four slots for a second | 55, 40, 55 | Yes |
| A small upload waits 5 to 30 ms for others on a slow disk (54 by itself, seed 1) | 58, 45, 55 | Yes: a quarter fewer flushes |
| Runs of 16 MiB and windows of 4 MiB | 54, 35, 45 | No: a third fewer seeks, but windows overhang the runs |
| Runs of 16 MiB alone (seed 1) | 59 | No |

I suspected the target's eight batches and the disk's pacer. Twice the buffer gave 55 against 57 on two nodes per operator, and the pacer never started.
The same bytes in objects of 15 MB give 123 MB/s, so the remedy is [packing](packing.md).
