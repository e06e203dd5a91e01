# `status` counted an unrecoverable segment once per operator

**Found by** a model tester, who saw 120 unreadable segments printed for 20.

**Cause.** The nodes' counts were summed, and every operator that lacks a segment reports it.

**Fix.** The status takes the highest sum of one operator, or the catalog's own count if that is higher.

**Test.** `segment_that_several_operators_cannot_repair_counts_once`.

**Result.** The test failed without the fix, and passes with it.

**Cost.** The count is a lower bound if only failed repairs show the loss, and different operators lack different segments.
