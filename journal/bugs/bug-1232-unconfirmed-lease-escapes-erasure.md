# Bug 1232: a dead gateway's upload stayed beside a complete receipt

**Found by** model testers, in three forms. After a gateway's death and an election, its uncommitted upload stayed on six nodes for good. Erased segments of its lease
returned to `grace_period`, and a node that had been down kept them.

**Cause.** The expired lease awaited its gateway's report without end, but its segments were `Retained`, which no receipt lists and no erasure reaches. Trimming removed
dead rows although the verdict without them was not `Dead`.

**Fix.** From level 10 such segments are `Unknown`, and a dead row stays unless the segment is dead without it ([the design](../possible-losses.md)).

**Test.** `receipt_waits_for_an_unconfirmed_lease_and_an_erasure_reaches_its_segments`, `deleted_segment_of_an_expired_lease_stays_dead`,
`test_upload_of_a_gateway_that_died_before_an_election_is_listed_and_erased`.
