# Bug 41: `confirm-disk` is refused when it is needed

**Found by** a model tester (`catalog/confirm_disk_refused_without_quorum`). With two replicas dead and one restarted, the command
claimed a quorum.

**Cause.** It took any ready replica for a quorum, and a follower is ready while it receives heartbeats.

**Fix.** It refuses only if a majority is ready, or a ready replica leads.

**Test.** `disk_is_confirmed_beside_one_ready_follower` fails without the fix. The script passes.
