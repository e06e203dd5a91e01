# Bug 1602: removed extents failed a healthy disk

**Found by** a model tester, who removed the extent files of a running node.

**Cause.** The check of [bug 1100](bug-1100-detached-extent.md) fails one commit per group. Those counted as write errors of the disk, and eight in a row fail it.

**Fix.** Such a commit has its own error, `DetachedExtent`. The disk has written and synced it, so it is no evidence against the disk.

**Test.** `deleted_extents_of_many_groups_do_not_fail_the_disk`.
