# Bug 222: a restart ended the check of a file-level copy

**Found by** a model that read the code. A model tester showed it on a cluster with `copied-disk-restart`, which now passes.

**Cause.** The first checkpoint recorded the copy's own inodes. After a restart the node trusted an index that could be newer than
its extents, until the background scrub arrived.

**Fix.** Checkpoints name no existing inode until every owned group has been listed.

**Test.** `copy_is_still_checked_after_a_checkpoint_and_a_restart` failed before.
