# Bug 1314: the simulation's final verification accepted a wrong `NoSuchKey`

**Found by** a model that reviewed changed tests.

**Cause.** An abandoned write can commit after the final reads, so the verification allowed a key to change or disappear. It then read the key
again, but the lookup that had reported the change was in no history. A transient wrong answer passed.

**Fix.** Each of these lookups is a read in the history, which the checker must explain by a write.

**Test.** With a patch that hides some keys from those lookups, seed 1 fails as not linearizable. Without it, seeds 1 and 110613 pass.
