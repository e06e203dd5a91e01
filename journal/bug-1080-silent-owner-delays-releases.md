# Bug 1080: one silent owner delays the release of other owners' groups (open)

**Found by** a model tester. With one sibling paused, a drained node freed only 3 to 5 of the 22 groups of a healthy sibling in 60 s. 0.5.0 has it.

**Cause.** A pass handles the released groups in turn, and waits 10 s for each group of the silent owner.

**There was no time for a fix.** A pass could skip an owner after its first timeout.

**Test.** `silent_sibling`, expected to fail.
