# Bug 1386: an operator did not see the drain of its host

**Found by** a model tester (`operations/operator_events_omit_host_drain`).

**Cause.** The events of a drain and a maintenance named only the host, so only the actor's party saw them.

**Fix.** From level 10 they store the affected operators. A filter on the current map needs no level, but a node that moves to
another host would then change its operator's past events.

**Test.** `operator_sees_the_drain_of_its_host`.
