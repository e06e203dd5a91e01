# Bug 720: repeating a drain or a replacement after a restore filled the new nodes

**Found by** a model tester. After the backup, three operators each moved to four new nodes, which were then 70% full. After the restore and the runbook's
repeated drains, all 12 disks were full, and reads and writes failed. Release 0.4.0 has it too.

**Cause.** Placement depends on the commit index and ignored what nodes store. Most groups went to a sibling, and a node never deletes a group from before a restore.

**Fix.** A registration lists those groups with their segment counts, and the map keeps the list. A joining node takes its groups instead of a random share.
Evacuations prefer the holder, and `check_data_fits` counts the groups that stay unassigned. Reports could not carry the list: a node reports only once it is
registered, and by then it has its share. Deleting the offered copies was not tried, because two full nodes would wait for each other.

**Tests,** seen to fail without the fix: `nodes_get_the_groups_that_they_store_from_before_a_restore`,
`stated_groups_at_most_double_a_share_and_only_after_a_restore`.
`registration_lists_a_group_from_before_a_restore_until_it_is_assigned` covers the node. The script passes, with drains and with a replacement.

**Costs.** An optional field in the registration and the map, from feature level 5, and one more map change whenever a node's list changes.
In a restored catalog, a node that lies can double its share of its own slot.
