# Bug 786: after deletions and a restore, one host stores several slots of a group

**Found by** a model tester. As in [bug 723](bug-723-restore-puts-slots-on-one-host.md), but 75% of the objects were deleted and collected before the restore.
The shared host then stored two slots of 90 groups. After three restores, `salvage` with the keyring read 259 objects from it alone.

**Cause.** `select_unassigned_groups` dropped a group of which the node had less than half of the live segments, so placement did not count its host as used.
More generally, each event placed groups once, by the lists that had arrived until then, and nothing revised that. Bugs 723, 785, 787, 796 and 801 are orders of those events.

**Fix.** The map keeps listed groups whatever their segment counts, up to four times the group count per operator; a group beyond that does not protect its host. One function, `rebalance_slot`, replaces the special cases of join, mark-in and revocation: holders get their groups,
groups leave a host that stores another slot, and then the slot is balanced. A restored catalog runs it at each changed list and every 5 s, and balances data only to
nodes that have been healthy for `mark_in_delay`. Only the leader's plan changes, so no feature level is needed.

**Tests.** `partly_stored_group_keeps_its_other_slots_off_the_host` and `restored_catalog_copies_data_only_to_a_node_that_stays_healthy` fail without the fix.

**Costs.** In a catalog that has ever been restored, a joining node waits `mark_in_delay` for its data, and so does balancing after an election.
A node that lies about its host and groups can move another operator's groups between that operator's nodes, as far as they fit, until it is revoked.
With 996 nodes and 16,384 groups, the repetition takes about 20 ms per operator in a test build, under the monitor's lock.

**Review.** A model that did not write the fix compared `group_from_before_a_restore_keeps_its_other_slots_off_the_host` with that of 0.5.0. It checked the owners only after the monitor had run,
so a mutant that ignores the lists at a node's first registration passed every placement test. It now also checks at the registration, and counts previous owners. The mutant fails it.
