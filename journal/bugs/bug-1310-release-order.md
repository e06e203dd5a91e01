# Bug 1310: the order of releases in `status` depended on the leader's release

**Found by** CI, which refused a submission: `unfinalized_cluster_rolls_back_under_load` got its two releases in the other order.

**Cause.** Releases 0.6.0 and 0.9.0 order the list as text, in which "0.10.0" comes first. An earlier fix sorted it on the leader, which
had no effect whenever a rolled-back replica led.

**Fix.** The administrator's client sorts the list that it receives, by feature level.

**Test.** Each upgrade under load now checks the list before any replica is upgraded, so an old release always leads. Without the fix
that check failed with 0.6.0 and with 0.9.0.
