# Bug 47: a wrong clock leads while two replicas are down

**Found by** a model tester (`known/wrong_leader_clock_with_two_replicas_down`). Every PUT got 503.

**Cause.** A clock counted as wrong only if three other voters agreed.

**Fix.** A majority of the voters that answer decides, so two against one suffice.

**Test.** `clock_is_wrong_only_if_a_majority_agrees_on_another_time` expected the bug in one case. With that case corrected it
fails without the fix. The script passes.
