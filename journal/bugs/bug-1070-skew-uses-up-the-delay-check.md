# Bug 1070: under a leader with a wrong clock, an overwrite's delay can go unnoticed (open)

**Found by** a model tester, in the fix of [bug 1041](bug-1041-slow-leader-hides-a-delay.md). Under a leader 1 s slow, a partition of 2.2 s
backdated 6 of 47 delayed overwrites. Before that fix it backdated none; 0.5.0 has no such check at all.

**Cause.** The skew refuses each first commit, and the second accepts any delay.

**That fix stays,** because without it a slow leader misses every delay below its clock's error. There was no time to give the gateway the leader's clock.

**Test.** `overwrite_is_dated_in_the_second_of_its_repeated_commit`, expected to fail.
