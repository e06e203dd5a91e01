# Bug 1660: `object verify` called an intact object undecodable on a cluster below level 9

**Found by** a model tester, with this release's command on clusters of 0.6.0 and 0.8.0.

**Cause.** The client takes no map of a level that it does not serve, and the command went on with an empty one.

**Fix.** `object verify` and `object inspect` require the current map, and otherwise fail with the cause.

**Test.** None in the suite, which builds no release below 0.9.0. The tester's script runs them.
