# Bug 1402: urgent repairs ran as reads

**Found by** a measurement: a node killed during a loaded rebuild [raised the read p99](../where-a-read-spends-its-time.md#a-failure-during-the-rebuild) to 186 to 238 ms.

**Cause.** Each target ran four urgent batches on the read threads, and first at every disk and link. A helper took the class from the connection, so any target could claim it.

**Fix.** They are [priority repairs](../repair-deadline.md), and a helper serves no batch in a higher class.

**Tests.** `batch_on_a_read_connection_is_served_as_a_priority_repair`, and `segments_with_four_projections_go_first_with_priority_and_without_the_rate_limit`.
