# Bug 1080: one silent owner delays the release of other owners' groups

**Found by** a model tester. With one sibling paused, a drained node freed only 3 to 5 of the 22 groups of a healthy sibling in 60 s. 0.5.0 has it.

**Cause.** A pass handles the released groups in turn, and waits 10 s for each group of the silent owner.

**Fix.** A pass serves 16 owners at once, and leaves an owner at its first timeout or transport error. Skipping alone would still cost 10 s per silent owner.
The release fence became a set of groups. A refusal that concerns one group does not end the owner's turn.

**Test.** `silent_sibling`.
