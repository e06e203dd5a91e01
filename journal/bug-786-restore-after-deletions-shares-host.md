# Bug 786: after deletions and a restore, one host stores several slots of a group

**Found by** a model tester. As in [bug 723](bug-723-restore-puts-slots-on-one-host.md), but 75% of the objects were deleted and collected before the restore.
The shared host then stored two slots of 90 groups. After three restores, `salvage` with the keyring read 259 objects from it alone.

**Cause.** `select_unassigned_groups` drops a group of which the node has less than half of the live segments, so placement does not count its host as used.

**Open.** No fix was tried. The map could keep those groups for the host check only. `partly_stored_group_keeps_its_other_slots_off_the_host` is expected to fail.
