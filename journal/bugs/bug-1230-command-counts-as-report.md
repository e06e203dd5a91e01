# Bug 1230: a command made nodes delete a write that a rollback had lost

**Found by** a model tester. `object erase --wait` ran with the configuration of a stopped gateway. Afterwards `status` advised salvaging a write that no node had.

**Cause.** The monitor took any open lease for a running gateway, and so for its report. A command-line tool opens a lease under the same identity, and has no record. So
does a gateway that cannot open its record.

**Fix.** Only a complete report ends the wait, at every feature level ([the design](../possible-losses.md)).

**Test.** `lease_that_spans_an_election_keeps_its_segments_until_its_gateway_reports`, and `election_that_is_no_longer_listed_still_awaits_its_report` for a wait of over
1,024 elections.
