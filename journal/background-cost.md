# Background cost that follows change

## Problem

Each node asked the catalog about every stored projection daily. That is 9,300 verdicts a second for 33 million objects of 60 MB, and 460,000
for the same bytes in 0.3 MB instances, on an idle cluster. The scrub ran at a fixed rate, and charged 256 KiB per projection, so a pass over a full 20 TB
disk took 23 days, or 74 with instances. It also read each record with two requests of its own. All of these figures are calculated.

## The sweep

| Option | Why not |
|---|---|
| Sweep only what the in-memory list of uncommitted uploads has dropped | A restart drops all of it, and it does not cover repairs and migrations |
| Persist the IDs that are not known to be live | Unbounded in the checkpoint, and a write on the upload path |
| A flag in the store's index | A format change, and a write per projection |
| **One position in each group's log** | Chosen: about 20 bytes per group, no change to uploads or to the store's format |

The position stops at the first record that was not live. An "unknown" verdict after a restore therefore keeps its group's later records in
every sweep, which is no more than the former cost. Each deletion has the same guards as before.

A dead entry can be missed: the catalog keeps it for a day, a deletion can fail, and a scan can adopt a deleted record. The known cases
clear the position ([node.md](#orphan-sweep)). For unknown ones, each sweep checks a 64th of the groups whole. That is
smoother than a whole sweep every 64 days, and needs no second timer. An older release ignores the positions and drops them, which costs one whole sweep.

Measured on a development cluster with one node per operator, 128 groups and `sweep_interval = "3s"`, as `node_swept_projections_total` over ten idle sweeps:

| Projections on the node | Verdicts per sweep before (calculated) | Now |
|---|---|---|
| 8,000 | 8,000 | 562 |
| 80,000 | 80,000 | 1,230 |

The first is the minimum of one query, and the second is a 64th. Each new projection adds at least one verdict. Extrapolated, the idle cost is 145 verdicts
a second with 60 MB objects, and 7,200 with instances. That was still proportional to the size, until the [comparison of counts](#comparing-counts). A group with a new
record also has its whole index file read: at most 10 GB a day on a 20 TB disk of instances (calculated).

### Comparing counts

| Option | Outcome |
|---|---|
| A digest of each group's live IDs | Exact, but a new field in every commit's state, and the store's index holds only keyed hashes of IDs |
| Let the scrub's listing find the orphans | No further queries, but a set of a group's IDs across the scrub's restarts |
| **The catalog's `live_count` against the store's record count** | Chosen: both exist in memory, and no message changes |

A node whose watermark covers the group's last entry has every live segment, so equal counts leave no room for an orphan. The rotation skips such a group, and spends its
minimum of 512 projections on the others. An undetected loss can hide one orphan until the scrub finds the loss. A group with a segment in its grace period has a higher count, and is
swept whole in its turn as before. So under daily deletions in every group the cost is unchanged.

On an idle development cluster, over six sweeps, a node with 4,000 and 40,000 projections asked for 1,117 and 7,168 verdicts per sweep before, and for none now. Those uploads had filled few groups.

Release 0.10.0 removes this comparison, so that 64 sweeps bound an orphan's life without a condition (`rotation_deletes_an_orphan_beside_an_undetected_loss`). The idle cost is
that of the table above again, which is under half of the scrub's.

## The resulting rules, as of 0.9.0

### Orphan sweep

The index announces the death of every segment that has been live, so a sweep asks about a live projection once. For each
owned group, the checkpoint holds the position of the first record that was not live. The next sweep starts there.

| A sweep checks a whole group | Reason |
|---|---|
| In rotation, for a 64th of the groups and at least 512 projections, unless the node is up to date in the group and stores exactly as many projections as the catalog has live segments | Bounds the effect of a missed entry to 64 times `sweep_interval`. If the group also has an undetected loss, the counts can be equal, and that time starts when a read or the scrub finds the loss |
| If the node does not own it, or its assignment or the catalog's incarnation has changed | The node has not followed its index |
| After damage in it, or a failed deletion | A scan adopts deleted records again |
| If the last sweep ended more than `sweep_interval` ago | The catalog may have trimmed entries while the node was down |
| If dead entries overflowed or a restart interrupted them, and in `coravel scrub start` | |

So an unchanged group costs two rows of the catalog and no verdict. A group with new records has its whole index file read, which is 40 bytes per projection.

## The scrub

A projection now waits for the shorter of its time at `scrub_bytes_per_second` and its share of `max_scrub_duration`. The schedule includes the reading,
which the former sleep did not. At 21 days a full disk of instances needs 134 projections a second, more than a disk can seek, so the scrub
uses the batch reader of repairs. Bytes that were read ahead must not clear a later damage mark, so a marked record is read again.

The durations are those of the pacer's unit test, in virtual time. No long pass was run. The scrub's index listing remains proportional to the
size: each projection once in 28 days, or 16,000 entries a second for 2 PB of instances (calculated). That is now the catalog's largest background load.
