# Bug 241: one host that dies early in a restore ends it

**Found by** a model tester (`host-loss-during-restore`). Three empty replicas could not join.

**Cause.** The first learner became the second voter, and two voters tolerate no failure.

**Fix.** With more than three hosts, a single voter waits for two current learners.

**Test.** `restored_catalog_never_has_two_of_five_voters` fails without the fix. The script's set-up no longer completes, because
a lone empty replica waits for a third host (bug 50). A copy that does not require that join passes.
