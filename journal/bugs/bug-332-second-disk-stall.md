# Bug 332: a leader's second disk stall lasted twice as long as its first

**Found by** a developer, a model, in the [refused submission](../refused-submission.md), from which the fix is taken.

**Cause.** Every handover doubled the stall that the next one needs, although that is meant for a catalog whose disks are all slow.

**Fix.** The doubling starts with a replica's third handover.

**Test.** `second_stall_is_as_short_as_the_first_and_later_ones_back_off`. No run on real disks was made.

**Cost.** If all disks are slow, each replica hands over once more before it backs off.
