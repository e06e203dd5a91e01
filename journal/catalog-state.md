# The catalog state machine

`docs/reference/catalog-format.md` has the rules. This entry has the reasons; `metadata-scale.md` has the figures.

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

## The resulting rules, as of 0.9.0

### Segments and branches

| State | Group index | Verdict | Ends |
|---|---|---|---|
| Uncommitted, lease open | none | `Retained` | at the commit, at `AbandonSegments` (dead), or when the lease closes or expires |
| Uncommitted, lease expired | none | `Retained` | when its gateway closes the lease, or sends no `AbandonSegments` for `grace_period`, or for 4 times `lease_timeout` while it has an open lease or is revoked. If a branch started during the lease, that time runs only while the gateway has an open lease, so never after its revocation |
| In an object or a part | `Live` | `Live` | when it is overwritten, deleted or aborted |
| Queued | `Live` | `Live` | when the leader supersedes it, at up to 16,000 segments a second |
| Superseded | none | `Retained` | after `grace_period`, or when the Trust approves its immediate erasure |
| Dead | `Dead` | `Dead` | after `tombstone_retention`, once its lease is closed. Only the index entry ends if the lease precedes a restore or a `RecordRollback` of its hospital |
| No record, lease closed | none | `Dead` | |
| No record, lease unknown, of an earlier incarnation, or closed and from before a `RecordRollback` of its hospital | none | `Unknown` | |

Every read waits for the commands before it. So a deletion, overwrite or abort supersedes at most 4,096 segments,
and queues those of its remaining objects and uploads; so does a completion with the parts that it omits. The objects disappear at once. Nodes still repair a queued segment, and `status` counts it
without naming an object.

A restore starts a new incarnation: it closes every lease and gives every assignment a new epoch. A
lease is opened for one incarnation, so segments of the lost history stay `Unknown` (I13).

#### Branches

A catalog that has lost commits reuses their indexes and terms. So each leader first commits `StartBranch`,
with a random ID and its wall clock, and the state keeps the first index of the last 1,024 branches. A branch and an index identify a commit.

The reply to a mutation has such a position. A gateway reports its last ones every second, and before it closes a lease. If the
incarnation lacks one, the leader commits `RecordRollback`: `status` names the gateway until a restore or its revocation. For that gateway's
hospital, segments of existing leases stay `Unknown` if they have no record or their part is discarded, and no existing upload times out.
That includes a part that was discarded before the report and is still in its grace period. That period starts again if the part's lease precedes a branch
that a gateway of the hospital may still report: one that started during an expired lease whose segments are retained, or since the last renewal of an open lease.
It is any branch, until every unrevoked gateway of the hospital that has ever started has reported to the current leader. So a stopped gateway keeps the discarded
parts that precede an election until it runs again; revoke one that is retired. From that level, a part whose grace period spans a restore becomes `Unknown` too.

## Weak

- Audit findings are soft state. After an election, `full_redundancy` can be true until the next audit.
- Closed leases are kept for good, two small rows each.
- Page checksums are verified only at opening, and only up to 1 GiB.
