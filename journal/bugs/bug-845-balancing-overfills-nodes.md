# Bug 845: a small successor or a reduced weight overfilled nodes

**Found by** a model tester, by reading, and confirmed in state machine tests. The only successor of revoked nodes got all their groups, whatever its size.
A low `node approve` or `capacity_bytes` moved a node's groups to siblings without space.

**Cause.** Balancing checked space only beside a revoked node, and its fallback compared weights, not capacities.

**Fix.** `rebalance_slot` has a limit for each recipient: `max_fill_percent`, by the estimate or the reported use, whichever is greater. Because the estimate is too high
for small objects (bug 800), a node may also reach the groups per byte of capacity that an owner of the slot already holds. Only the leader's plan changes.

**Tests.** `small_successor_gets_only_the_groups_that_fit` and `reduced_weight_moves_only_the_groups_that_fit` fail without the fix.

**Cost.** A node keeps the groups that do not fit elsewhere, above its share, until the slot is next balanced.

**Limits.** Moves to a holder had no limit until [bug 881](bug-881-deleted-segments-attract-groups.md), and evacuations ignored the reported use until [bug 880](bug-880-revocation-ignores-used-bytes.md),
which also describes how two plans can grant the same space. The exemption by groups per byte ignores the reported use.
