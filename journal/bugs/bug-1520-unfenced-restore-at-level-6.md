# A restore at feature level 6 had no fence

**Found by** the design reviews, as a known issue. A backup of a cluster that had never reached level 7 served at level 6, which has no lease.
An old catalog that still ran could then make the nodes delete data that the restored one had.

**Fix.** This release [serves nothing below level 9](../upgrades.md#rolling-upgrades-start-from-a-finalized-090). The administrator raises a restored backup
first, and it then fences the nodes like any other. A node of this release exits if it meets a catalog that serves a lower level.

**What remains.** Nodes that have never seen level 7 store no placement map, so the administrator repeats the moves after the backup, and a host can
have a second slot of a group meanwhile.

**Tests.** `restored_backup_of_level_6_fences_nodes_of_the_previous_release` waits for a settled head, which level 6 never issued.
`rolling_upgrade_waits_for_the_finalization_of_the_previous_release` covers the exits.
