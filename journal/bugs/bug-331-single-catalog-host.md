# Bug 331: a catalog of one host showed every node as down

**Found by** a developer, a model, in the [refused submission](../refused-submission.md), from which the fix is taken.

**Cause.** A leader dated its last contact by its quorum's last heartbeat, and a sole voter sends none. After four election timeouts it
was not ready, and closed the nodes' report streams.

**Fix.** The only voter counts as its own quorum.

**Test.** `single_host_stays_ready_while_idle_and_recovers_from_a_crash` fails without the fix.
