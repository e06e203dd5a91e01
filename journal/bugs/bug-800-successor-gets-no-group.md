# Bug 800: a revoked node's successor of equal capacity got no group

**Found by** a model tester, in the unreleased fix of [bug 721](bug-721-revocation-overfills-nodes.md), with disks that objects of 20 kB filled to 85%.

**Cause.** The estimate of the data was 26% too high, and vetoed the move.

**Fix.** Nodes always take groups up to the load that a sibling already has. If no sibling has a group, all move, as in 0.4.0: there is no healthy disk to fill.

**Test.** `equal_successors_get_all_groups_although_their_estimate_exceeds_the_capacity` fails without the fix.
