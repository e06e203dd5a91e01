# A restored catalog lost the groups that had moved since its backup

**Found by** two model testers: `restore/restore_after_rebalance_unreadable` and `repair/restore_loses_groups_moved_after_backup`.
Untouched objects stayed unreadable, although salvage found them on running nodes.

**Cause.** The restored map names owners that have since released their groups. Nobody asked the nodes that store them.

**Fix.** A node sends `ConfirmProjections` for every group that it stores without being its source, until the owner has
confirmed every live segment. The owner already copied from such a caller. Nothing is deleted for an offer. A new incarnation
ends the wait between attempts, and a new assignment repeats the offer.

**Test.** `owner_in_a_restored_map_copies_the_group_from_every_node_that_stores_it`, with two holders, because an owner remembers one offer per group.

**Result.** The test failed without the fix. The first script passes. The second passed in 2 of 3 runs. In the other, at a load average above 140
on 32 cores, 13 objects were not yet copied after 15 s, and all were readable later.

**Cost.** No protocol change. Objects with three moved slots get 503 until the copy ends. The offering node keeps its copy.
