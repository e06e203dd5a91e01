# Bug 563: a moving group stayed reported as lost after it had loaded

**Found by** a model, in a test of the lead that one unloadable group blocks the checks of the others. It does not.

**Cause.** The segments of an unloadable group count as damaged. The check recorded that, and nothing removed it before the node's restart, so
`status` did not count that previous owner's projections.

**Fix.** A load that succeeds after a failure reports the group again. A restarted check replaces its findings when it has finished.

**Test.** `unloadable_group_neither_blocks_the_checks_of_moving_groups_nor_stays_lost` failed before.
