# Helpers report their delay

A target saw only the speed of a whole chain. It could not tell a hard disk's queue from a slow helper, so it restarted batches that three other disks had already read
([hard-disks.md](hard-disks.md#what-stands-in-the-way)). The rule against that guessed from the target's own disk, and kept it with a capped operator ([bug 1316](bugs/bug-1316-capped-operator.md)).

## The design

Each helper replies at admission with one number: its unread bytes at 80 MB/s if its disk is slow, or its unsent bytes at its cap. Both are facts of its own resources.
A measured throughput would again include the other helpers of its chains.

| Option | Why not |
|---|---|
| The target asks each helper | It needs connections to all helpers, and today has them only to the last of each chain |
| Plain reports, relayed along the chain | A slow helper could blame its predecessors in turn, and would never be omitted. So each has a tag that only its author and the target can compute |
| A capped helper answers "busy" | Its first batch is still admitted, and a cluster in which all are capped would use up its attempts |

A false report concerns only its author. A long one has it omitted. A short one excuses a short wait, and then the measured speeds decide.
The reply costs each hop one more message per batch.

## Simulated hard disks with 0.3 MB objects

Steady MB/s per disk, with the command of [capacity.md](../docs/reference/capacity.md#simulated-hard-disks), and with `compute_max_run_size` edited to return 4 MiB ("full runs").
To save time, one stored data set was forked for each seed of the clients' load. The tables are from different commits, so compare only within one.

| Tuning seeds 1 to 4 | Rates | Mean |
|---|---|---|
| Before | 97, 87, 92, 99 | 94 |
| Before, without any restart or omission for speed | 97, 107, 83, 102 | 97 |
| Reports, with 8 batches as before | 101, 87, 89, 100 | 94 |
| Reports, and 16 batches in [the same buffers](repair-buffers.md) | 107, 97, 99, 104 | 102 |
| Also: a chain omits the longest delay | 105, 97, 97, 102 | 100 |

That looked like the goal, but eight other seeds gave 67 to 124, and 97 on average. In the worst, 28 of 117 batches were still restarted: a burst of uploads stops a disk's repair for a
second, and the first batches had reported 0.2 s. The four worst became the next tuning seeds.

| Cumulative, with 16 batches | Rates | Mean |
|---|---|---|
| Reports ignored | 63, 63, 59, 72 | 64 |
| A wait is excused for the reported time | 71, 79, 86, 90 | 82 |
| Any report excuses 4 s | 87, 83, 88, 107 | 91 |
| Also: a chain omits the longest delay, which I had removed after the first table | 96, 90, 90, 104 | 95 |
| In its place: gateways send no hedges to rebuilding nodes (not kept) | 77, 93, 83, 111 | 91 |

On eight more seeds, the fourth row gave 104 against 92 for 8 batches without reports or the old guess. But a helper could then hide 4 s behind a report of 1 ms.
Counting the excess as speed, without a restart, gave 101. The final rule excuses eight times the report.

**On eight seeds that had no part in any choice, it gives 103, 90, 91, 88, 100, 118, 124 and 133 MB/s: 106 on average. So the goal of 100 holds for the mean, and is missed in three seeds.**

| % of the targets' time in those runs | Three seeds below 100 | Two fastest seeds |
|---|---|---|
| Reads | 7 to 14 | 3 to 4 |
| Uploads | 14 to 25 | 0 to 4 |
| Repair: seek; transfer; flush | 10; 50; 10 | 9; 69 to 74; 12 to 14 |
| Idle | 0 to 5 | 0 to 2 |

Helpers are idle for 19 to 38% of the time. Without the edit, the small cluster gains nothing: 74 MB/s against 79 before, and 125 against 126 with objects of 60 MB (one seed each).

## What stands in the way

- The targets' disks are now saturated in every seed. The steady phase lasts about 2.4 s, so a seed's rate follows the few studies that arrive in it. The limit of 143 assumed that clients take 7% of a target's time,
  and the slow seeds' take 26 to 32%. With those, the same calculation gives about 105 to 114. A batch that shares a commit with an upload counts as an upload, so these shares are somewhat too high.
- Repair's own seeks and flushes take a fifth of the time, twice the calculated share. Each read or upload costs the interrupted batch another seek, and half of the flushes are directory syncs of the small simulated groups.
  Letting a target finish a batch's write before an upload would save those seeks, and delay uploads by up to 90 ms. It was not tried.
