# Bug 242: a host with a pending replacement cannot rejoin

**Found by** a model tester (`replaced-voter-cannot-rejoin`). After a restart it stayed in `probing`, although it still had
a vote.

**Cause.** The leader admitted only hosts of the cluster map.

**Fix.** It also admits a current voter that is not revoked.

**Test.** `replaced_host_rejoins_while_it_votes` fails without the fix. The script passes.
