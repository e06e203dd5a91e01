# Bug 115: the simulation ran `confirm-disk` by itself

**Found by** a model that read the history of the tests.

**Cause.** Seeds without a retained log met [bug 39](bug-039-snapshot-without-majority.md). The simulated administrator then confirmed
the leader's disk, so those seeds passed although the faults are tolerated ones.

**Fix.** That step is removed, with the second fix of bug 39. A catalog that stays blocked now fails its seed.

**Test.** Every seed; half of them retain no log.
