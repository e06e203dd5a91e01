# Bug 353: segments that two refilling nodes lacked did not go first

**Found by** a model tester. A minute after a second disk was replaced, about 2,900 segments still had four projections. With that node down, none had after 10 s.

**Cause.** An empty node is reachable, and its slot's acknowledgements were trusted although the disk that gave them was gone.

**Fix.** The hints name each node that is behind, with the commit index at its first report. A target does not count its acknowledgements through
that index, unless the slot has another source or the hinted watermark covers the segment. The status uses the same rule.

**Test.** `segments_that_a_refilling_helper_lacks_are_urgent`. The script passes.

**Cost.** Hinted watermarks are lower bounds, and an election renews the index. So a segment that such a helper has can count as urgent, and ignore the rate limit.
