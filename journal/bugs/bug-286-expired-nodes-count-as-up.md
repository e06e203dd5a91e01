# `status` said "Reads: served" with every node's certificate expired

**Found by** a model tester.

**Cause.** Nobody can connect to such a node, but its report stream stays open for at least five more minutes.

**Fix.** A node ends that stream when its certificate expires, so it counts as down.

**Test.** `nodes_with_expired_certificates_count_as_down`.

**Result.** The test failed without the fix, and passes with it.

**Cost.** None.
