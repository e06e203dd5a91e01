# Bug 92: a node that lost its checkpoint kept released groups

**Found by** two model testers: `store/corrupt_checkpoint_blocks_release` and `upgrade/released_groups_kept_without_checkpoint`.

**Cause.** Only the checkpoint recorded which catalog incarnation had assigned a group, and only that incarnation may release it.

**Fix.** If the catalog has never been restored, a stored group without a record can only be the current incarnation's. A node
relies on that from feature level 4, at which every replica sends its ancestors. The new owner still confirms each live
projection.

**Test.** `node_without_its_checkpoint_deletes_a_released_group` failed before. Both scripts pass.

**After a restore,** such a node kept its groups. The safety record now has the version of the first map that the node saw of the incarnation. An
assignment with a later epoch is not from a backup, so it releases the group like any other move.
`node_without_its_checkpoint_deletes_a_group_that_a_restored_catalog_released` failed before, and
`assignment_from_a_backup_does_not_release_a_node_without_its_checkpoint` checks the limit. A group that has not moved since then stays ([bug 105](bug-105-closed-leases.md)).
