# Bug 780: `scrub start --wait` does not end with well over 4,096 irreparable projections on a node

**Found by** a model tester. Three operators' projections of 8,000 objects were damaged. The command did not exit, although no byte was restored.
With 3,000 objects it exits with 1. No data is lost, and 0.4.0 has the bug too.

**Causes.** A scrub waits until each of its repairs has failed. The planner defers, and so forgets, the failures that it cannot park.

1. Each pass over the deferred segments admitted them as unattempted, so the scrub waited for them again.
2. A pass started up to 10 s after the previous one was *listed*. Repairs run in commit order, so the failed segments went ahead of those that had had no attempt.
3. Each read of a damaged copy reports it, also the read in its own repair by stripes. The report admitted the deferred segment again at once, ahead of later ones, and each
   failure counted again. With only the first two fixes, a node counted 37,615 of its 8,000 segments as unrecoverable.

The last two could also starve a repairable segment behind irreparable ones.

**Fix.** The planner keeps the segments that the scrub awaits, each until its first failure. A group's pass waits for the attempts of the previous one, unless a helper
has returned. A damage report above a group's earliest deferred segment is left to the next pass.

**Tests.** `deferred_segment_awaits_one_outcome_per_scrub`, `passes_over_deferred_segments_do_not_starve_a_later_segment` and
`damage_report_does_not_readmit_a_deferred_segment` each fail without their fix. In the tester's scenario the command exited with 1 after 187 s, in one run of a development build
at a load average of 100. The script allowed 60 s, which the scrub's reads alone exceeded there. A release build missed that limit too, at a load average of 75,
so `endless_scrub` stays an expected failure.

**Failed attempts.** Two earlier ones addressed only the first cause.

**Cost.** On a node with over 4,096 failed repairs, new damage can wait for the next pass. Until then the node sends no summary of that group's gaps.

**Later.** In 0.7.0, [the record of gaps](../gap-record.md) closed what remained open.
