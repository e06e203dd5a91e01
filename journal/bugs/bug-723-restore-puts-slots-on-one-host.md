# Bug 723: after a restore, one host stored two slots of most groups

**Found by** a model tester. After the backup, each operator added a node on one shared machine. After the restore, it stored two slots of 104 of 127 groups.

**Cause.** The nodes joined again, got other groups, and kept their earlier ones, which placement did not know.

**Fix.** That of [bug 720](bug-720-restore-overfills-new-nodes.md). A host that stores such a group also gains no other slot of it.

**Test.** `group_from_before_a_restore_keeps_its_other_slots_off_the_host` fails without the fix. The script passes.

**A holder that registers late.** With the fix of [bug 786](bug-786-restore-after-deletions-shares-host.md), an empty node on its host waits `mark_in_delay` for data, and the holder's registration
moves any other slot off the host. That includes a slot that the backup assigns to the host. `holder_that_registers_late_keeps_other_slots_off_its_host` and
`owner_in_the_backup_leaves_the_host_of_a_holder_once_a_sibling_is_up` fail without it.

**Limit.** The second slot exists until that move is released, which needs a sibling with space, and no irreparable segment in the group. Placement cannot prevent it: while the holder is down,
the restored catalog sees the same as if it had never received a group, so it would have to stop storing on every host. Expected failure: `host_of_an_absent_holder_receives_no_other_slot`.
