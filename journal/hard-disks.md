# Hard disks

All figures are simulated, one seed each, on an unchanged disk model: 8 ms per seek and per flush, 180 MB/s, no cache.
[capacity.md](../docs/reference/capacity.md#simulated-hard-disks) has the commands and the current figures.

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

## Where the time went

That conclusion was wrong. It rested on rates alone, and a table of the disks' time showed three causes that packing only hid. `measure rebuild` now prints that table.
The runs use the command of capacity.md with `--study-size 200`. "Full runs" ignores the leader's limit on runs, by a local edit of `set_max_size`, as in an archive whose groups exceed 16 MiB.

**The result is 93, 75 and 81 MB/s for seeds 1 to 3, so the goal of 100 is still missed.** An earlier rule for restarts gave 105, 107 and 90, but was wrong for a capped helper ([below](#what-failed)).
The "after" columns and the effects of single changes were measured with that rule.

**The limit is 143 MB/s** (calculated). A target needs 93 ms per batch of 16 MiB, a seek and a flush, and uploads need 7% of its time. Helpers could sustain 164: a fifth of
them rests, and reads and uploads need 21%. A target's 337 MB would take 2.4 s.

| Full runs, seed 1, % of the disks' time in the steady phase | Helpers before | Targets before | Helpers after | Targets after |
|---|---|---|---|---|
| Reads: seek; transfer | 14; 16 | 3; 3 | 7; 14 | 3; 4 |
| Uploads: seek; transfer; flush | 10; 3; 10 | 10; 6; 12 | 4; 3; 5 | 4; 5; 4 |
| Repair: seek; transfer; flush | 9; 31; 0 | 6; 25; 4 | 9; 36; 0 | 11; 59; 11 |
| Idle; of the busiest disk | 6; 0 | 32; 28 | 21; 4 | 0; 0 |
| Steady MB/s | | 46 | | 105 |
| The three targets' last writes, s | | 8.9, 9.2, 9.4 | | 3.4, 4.1, 4.7 |

Index frames and directory syncs count as the seeks and flushes of their class. Before, the targets waited for saturated helpers: a batch's first byte came after up to 1.5 s, and the rest
within 0.3 s. Three targets give no 90th percentile, and why the last one is last was not measured.

| Cause | Change | Steady MB/s with all changes but this one (105 with it) |
|---|---|---|
| Two gateways had just started, so their history allowed no runs, and each instance cost six flushes | The history bounds runs only while the leader's limit does | 80 |
| A batch that waits at a helper has a speed of 0, so 63 of 165 were restarted after the other helpers had read them | On a slow disk, a batch counts as at least as fast as its slowest helper's average | 87, and 93 with this final rule |
| Aligned windows took four seeks per run, and overhung it | A node looks up the neighbouring segment counters in its index, and reads exactly that run: 31 seeks per study in place of 59 | 93 |
| Beyond the window's 16 groups, a listing of 256 entries gives batches of 216 and 40, each with an index frame | Up to 1,024 entries for small segments | With a reduced window: 103 against 104, and 86 against 92 for the whole rebuild |

The first cause is mostly one of short runs: a real gateway had its history after ten studies. So the earlier figures understated a long-running archive.
A rebuild lasts 5 s and meets about 20 studies and 4 uploads, so one round varies by about 10 MB/s. The rates count records, which are 4% larger than a quarter of their objects.

### What failed

- The first rule for restarts capped a batch's remaining time at its age. But by then slow chains had lowered every helper's estimate, and a target stayed with a capped operator.
  The scheduler's model then took 76 to 133 s in all 30 seeds, against under 10 s in 24 of them. A cluster test failed on a busy disk. Over five rounds that rule gave 103, 98 and 92 MB/s, and the final one 87 for seed 2.
- Requiring four times the final rule's difference in speed gave 70 against 75. Never restarting a batch without a first byte failed the capped operator's test in two of four runs.
- Hedging a run only after 150 ms gave 110 against 104 when it applied to every small read. Limited to runs on slow operators, so that SSDs keep their hedges, it gave 98, 91 and 88 against 105, 107 and 90.
- On two nodes per operator, at 92: selecting the least loaded helpers gave 94, twice the buffer 86, and no hedges to rebuilding nodes 88.

### What stands in the way

[helper-reports.md](helper-reports.md) has since removed the first and the last of these, and has the current figures.

- Restarts, probably: with the final rule the targets are idle for 11 to 18% of the time, against 0 to 6%. A target cannot tell a queue from a slow helper, unless helpers report that a batch is queued.
- With the first rule the targets were saturated, and a fifth of their time was repair's own seeks and flushes. Batches above 16 MiB would need a change of the protocol and twice the buffer. Half of these flushes are directory syncs of the small simulated groups.
- The small cluster reaches 79 MB/s for seed 1, from 27, and the first rule gave 87, 57 and 73. Its most popular studies were stored while the groups held under 4 MB, so they lie in every group, and their seeks take a quarter of the helpers' time.
- A target tells from its own disk whether its helpers queue. One with an SSD still restarts batches of helpers with hard disks.
