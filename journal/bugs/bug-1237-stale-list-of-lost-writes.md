# Bug 1237: a node's list of lost writes omitted later ones

**Found by** two model testers. After a restore and any receipt, a later receipt was complete beside the parts of an aborted upload, or beside the segments of a PUT that
had continued across the restore.

**Cause.** A node listed its unknown segments once per cause. Parts become unknown when they are discarded, and their removal was trimmed as if they were dead. A running
write stores unknown segments after the sweep.

**Fix.** Every sweep of all records replaces the list. The node adds its recent uploads that are unknown, and checks them at each receipt. From level 10 a removal stays
while one of its segments is unknown.

**Test.** `removal_of_a_part_that_is_kept_for_salvage_stays_until_its_erasure`, `each_sweep_cause_needs_a_sweep_that_lists_unknown_segments`,
`later_sweep_replaces_the_result_of_the_same_cause`.

**Remaining.** A node tracks 32,768 uncommitted uploads. Further ones are listed only after its next sweep of all records, within 36 hours.

**A wrong first fix** kept every removal whose segment had the verdict `Unknown`. After a restore that includes dead segments whose rows were trimmed, so a model tester found
erased keys in the catalog for good. Only the row `Unknown` keeps a removal now (`restore_does_not_keep_the_removal_of_a_segment_whose_dead_row_is_trimmed`).
