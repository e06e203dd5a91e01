# Bug 571: a starting gateway sealed under the superseded key

**Found by** a model tester, in a check of [bug 363](bug-363-sealing-with-superseded-key.md). A gateway whose file had the activated key as pending restarted while
clients wrote to it. The keyring from before the rotation decoded 29 to 44 new objects per ten restarts.

**Cause.** Only the periodic check activated a pending key. Readiness waited for that check, but requests did not.

**Fix.** While the keyring has a pending key, each write reads `activated-keys` first. Waiting for the first periodic check would have left
the time between two checks, and that after a pause or a partition.

**Test.** `test_first_writes_of_a_gateway_with_a_pending_key_use_that_key` fails without the fix. In the tester's script, none of 663 objects was decoded.

**Cost.** One more catalog query per write, until the key is active. A gateway that lacks the key altogether is not ready, but still serves
a client that sends to it directly, under its own sealing key.
