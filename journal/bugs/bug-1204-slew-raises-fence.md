# Bug 1204: a slewed clock let a stalled write undo a newer one

**Found by** a model tester: the leader ran 8% slow for a minute, and then handed over. Reading the fix showed that a fast leader or a slow gateway needs no election.

**Cause.** Followers extrapolated the leader's clock over its whole branch, and a fence assumed that two monotonic clocks have one speed.

**Fix.** A new leader adds only the time since the last command. A gateway adds the catalog's measured lead to a request's age. See [the design](../catalog-time.md).

**Test.** `slow_leader_gives_its_successor_no_lead`, `election_adds_at_most_the_time_since_the_last_command` and `drift_is_the_lead_of_the_catalog_during_a_stall`.
