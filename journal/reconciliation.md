# Reconciliation

A node must find what it lacks among millions of segments, in bounded memory, keep up to 20,000 repairs
fed, and never claim a segment that it does not hold.

## What to do with a segment that cannot be repaired

| Option | Fault |
|---|---|
| Keep it in the bounded pending set | A few hundred irreparable segments stop all others |
| Keep every failed segment | Memory grows with the backlog: two paused operators fail everything |
| Forget it, and walk the index again later | After a 30 s pause, nothing restarts until the next pass |
| **Keep a bounded number, forget the rest** | Passes over the index while the outage lasts |

The kept ("parked") segments retry as soon as a helper returns and provide examples for the status. The
forgotten ("deferred") ones leave only a floor under the group's watermark. The decisions are in `planner`,
without I/O. A seeded simulation checks after each step that no watermark covers a missing segment and that
the pending set is bounded, and at the end that irreparable segments stopped no other.

On a cluster on tmpfs (load average about 100), I wiped a node with 6,187 projections and paused two other
operators. The node reported all 6,187 as unrecoverable after about 5 s, and its anonymous memory stayed
at 14 to 16 MB. After SIGCONT the first file appeared in 0.05 s and the last 2.1 s later. The reported count
fell as low as 1,502 at the start of each pass; a group now keeps its previous count until its pass ends.

With `max_in_flight = 5000`, the same wiped node reached 5,004 attempts in flight by its own gauge, restored
6,188 projections within 0.83 s of its start, and peaked at 87 MB resident (load average 150).

## A restored copy is not a snapshot

"An old disk has an old watermark" holds for a block snapshot. A recursive copy of a running node can take
the projections first and a newer checkpoint later, and the restart would then trust a watermark that covers
absent files. Listing the disk at each start would find that, but 1,000 nodes restart together. The checkpoint
instead records its own inode number and birth time, which no copy preserves.

## A visible file is not a durable file

Between the rename and the directory's fsync, the reconciler could see a file, advance the watermark and cause
a previous owner's release. So the presence check syncs the directory, if a commit is in progress there or
this process has not synced it yet.

## Release

"Neither owner nor previous owner" is not enough evidence. A catalog restored from a backup may predate the
move of a group to this node, whose previous owner has since deleted it. The node therefore records the
incarnation and epoch under which it owned each group, and only a later epoch of that incarnation releases it.
The cost is leaked space for such groups until their segments die.

The second race is a new assignment during the deletion: the reconciler sees a file, the collector deletes it.
A lock around both would make uploads wait for unrelated deletions. The collector instead publishes the group
that it is deleting from and then checks the map; others check the map and then wait for that group only.

## Times on a small cluster

12 nodes on tmpfs, 600 objects of up to 2 MB through S3, load average about 70; one run each, from the return
of the command to `full_redundancy`. After each step the operator's files were byte-identical to those before.

| Event | Time |
|---|---|
| An operator returns and lacks 200 projections | 0.50 s |
| Wiped disk; disk replaced by an older copy | 0.37 s; 0.27 s |
| Node added; node drained (until the old copies are deleted) | 0.53 s; 0.30 s |
| Operator replaced | 0.49 s |

An idle node used 0.16% of a core.
