# Bug 1387: standbys did not treat segments with four projections as urgent

**Found by** a model tester (`nodes/standby_rebuild_throttles_four_projection_segments`).

**Cause.** Repair trusted a slot's acknowledgements since its owner's first report. A standby has reported since before the writes, so
its predecessor's acknowledgements counted for it.

**Fix.** They count only after the assignment's epoch too. The leader hints a node as refilling until it has reached that epoch.

**Test.** `segments_that_precede_the_assignment_of_a_standby_are_urgent`.
