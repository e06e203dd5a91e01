# A mark-out filled small nodes

**Found by** a model tester: `repair/mark_out_overfills_small_nodes`. Two small nodes became full, which blocked repair, while a large one had space.

**Cause.** The decision compared sums over the operator, but placement divides by approved capacity.

**Fix.** The planned map must also keep each recipient within `max_fill_percent`. `status` reports a refusal as a problem of the node.

**Test.** `node_is_not_marked_out_if_that_overfills_one_recipient`.

**Result.** The test failed without the fix. With it, the test and the script pass.

**Cost.** After a refusal, the node's groups keep five projections until capacity is added or approved.
