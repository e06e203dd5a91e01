# Bug 302: a previous owner that is down counted as a projection

**Found by:** a model developer, in the refused submission be71e9e. Shown in the scheduler's model only.

**Cause:** a slot counted as lost only if each of its nodes lacked a block. A node that is down is never asked, so a slot with one empty node and one down
node counted, and a segment with four projections was not urgent.

**Fix:** nodes that are reported down are left out of that check.

**Test:** `previous_owner_that_is_down_does_not_count_as_a_projection` failed before the fix.

**Cost:** none.
