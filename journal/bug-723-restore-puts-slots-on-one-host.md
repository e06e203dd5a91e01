# Bug 723: after a restore, one host stored two slots of most groups

**Found by** a model tester. After the backup, each operator added a node on one shared machine. After the restore, it stored two slots of 104 of 127 groups.

**Cause.** The nodes joined again, got other groups, and kept their earlier ones, which placement did not know.

**Fix.** That of [bug 720](bug-720-restore-overfills-new-nodes.md). A host that stores such a group also gains no other slot of it.

**Test.** `group_from_before_a_restore_keeps_its_other_slots_off_the_host` fails without the fix. The script passes.

**Limit.** A restored catalog cannot know of a node before it registers again. Until then, an empty node on its host can receive another slot of its groups.
Expected failure: `holder_that_registers_late_keeps_other_slots_off_its_host`.
