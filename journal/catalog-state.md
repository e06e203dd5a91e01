# The catalog state machine

`docs/catalog-format.md` has the rules. This entry has the reasons; `metadata-scale.md` has the figures.

## Holes found while writing the rules down

| Problem | Decision |
|---|---|
| After a restore, a gateway renews a lease that the backup does not know. It would open again, close, and make the segments of the lost history dead. | `RenewLease` names the incarnation. The simulation's `LeaseCrossesIncarnations` fault is the old protocol. |
| A gateway reads its start, then rotates its lease. Refusing every start older than the lease would fail such writes for no reason. | Store the greatest start of any trimmed marker. Only a start at or below it, on a key without a record, is refused. |
| A stalled create-if-absent finds the key absent again, because its client created and deleted it elsewhere. | A conditional mutation whose precondition holds but whose start is overtaken gets `Conflict`. |
| A stalled PUT lands in a new bucket of the same name, which has no markers. | A start older than the bucket gets `NoSuchBucket`. That was true at some time during the request. |
| The new owner's disk is wiped between the leader's decision to release and its application. The epoch is unchanged. | A release also names the disk incarnation. |
| During one long upload, a node acknowledges, loses the group, is released, deletes, and regains the group. | A release leaves a marker, and the acknowledgement does not count if it is later than the start. |
| A new leader knows no watermark, so a finished rebuild would show as running. | `FinishRebuild` records the end. |
| A leader with a clock far in the future stamps an entry that blocks a queue ordered by commit index. | Queues are ordered by time. |

The release marker is compared with the start, not with the lease's opening. The latter is exact,
but would discount a returning node for the whole life of every open lease. What remains: the move
and the release must both fit between the acknowledgement and the reading of the start, and the group
must move back before the commit. The segment would then have four projections until reconciliation.

Lease expiry uses the leader's monotonic clock. The grace period uses its wall clock, because a day
outlasts leaders: a clock that jumps forward shortens it, which can fail a read of a superseded
version or leave an older backup without its data, but deletes nothing live.

## Structure

- **One immutable view per batch** holds a read transaction, the map and the group summaries, so a
  query sees memory and tables from the same batch without a lock. A poll of 99 unchanged groups takes
  3 µs. A test checks that the open read transaction does not stop page reuse.
- **Checks before writes.** A savepoint per command would let handlers refuse anywhere; it was not
  tried. The model test compares all contents after each refusal.
- **The map is a chain of the deltas** that watchers already use, replaced by one at 64 entries.
- **A segment's descriptor is stored once**, under (lease number, counter, group). Those keys are
  ascending for each gateway, so they cost no random write, and an object's segments are adjacent.
  The index and the manifest hold only that key. The price is one random read per listed index entry.
- **Segment to name:** one row per object, keyed by commit index, and one to five bytes per segment.
  The same table gives audit samples that never scan another hospital's data.
- **Import builds a new file.** One transaction in the old file would also be atomic, but would hold
  its list of allocated pages in memory and leave the file at twice the size.

## Do the tests find faults?

Nine faults were planted in the production code, one at a time. Each failed at least one test.

| Fault | Unit test | Model | Simulation, 12 seeds |
|---|---|---|---|
| A report counts under any epoch | fails | | |
| A report counts under any disk | fails | | fails |
| Release without completeness | fails | | fails |
| Release ignores its epoch | fails | | fails |
| Release ignores a newer disk | fails | | fails |
| An earlier incarnation's lease gives `Dead` | fails | | fails |
| A released node's acknowledgement counts | fails | | |
| An equal start displaces | | fails | |
| Trimming ignores open leases | fails | | |

The simulation misses the first, probably because a watermark is a statement about an index, and is
wrong under a new epoch only after a release and a return with no report in between.

500 seeds of 6,000 steps pass: 43,744 commits, 14,947 releases, 1,571 lease expiries, 1,933 restores.
Its nodes and gateways are models, so it says nothing about the real node's deletions.

## Weak

- Audit findings are soft state. After an election, `full_redundancy` can be true until the next audit.
- Closed leases are kept for good, two small rows each.
- Page checksums are verified only at opening, and only up to 1 GiB.
