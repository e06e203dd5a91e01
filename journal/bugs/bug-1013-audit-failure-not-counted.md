# Bug 1013: the audit's test once counted no failure (cause unconfirmed)

**Found by** a model tester, who paused the test and its cluster for 250 ms every few seconds.
`audit_finds_a_discarded_projection_and_the_node_restores_it` failed once: the projection was restored, but `audit_failure_count` was 0.

**Cause,** by reading: an election resets that count, and a projection that its node restores before the second audit adds nothing.

**Not changed.** Discarding the projection up to three times passed, but is a looser test. 45 reruns passed, and so did 269 under load.
