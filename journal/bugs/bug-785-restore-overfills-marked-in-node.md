# Bug 785: a restore filled a node that was marked in after the backup

**Found by** a model tester. Two nodes were out at the backup, and then marked in and 63% full. After the restore and a manual or automatic mark-in, both
were full, and repair was blocked. No data was lost.

**Cause.** The fix of [bug 720](bug-720-restore-overfills-new-nodes.md) covered joining nodes and evacuations. A mark-in and a change of weight only balanced
the slot, and balancing ignored what nodes store.

**Fix.** A node that is marked in gets its stored groups, like one that joins. Balancing prefers a group that the recipient stores.
The map lists such groups only from feature level 5 and after a restore, so no other placement changes.

**Tests,** seen to fail without the fix: `nodes_that_are_marked_in_get_the_groups_that_they_store`, `changed_weight_moves_the_groups_that_the_recipient_stores`.

**A mark-in before the node has listed its groups** assigned others. With the fix of [bug 786](bug-786-restore-after-deletions-shares-host.md), it assigns no data, and the registration then brings the stored
groups. `mark_in_before_the_registration_assigns_the_stored_groups` fails without it.
