# Bug 402: an abort erased an upload whose completion a rollback had lost

**Found by** a model tester (`abort-after-rollback`). After the abort, salvage no longer found the acknowledged object.

**Cause.** Discarded parts became `Unknown` only if their lease preceded a restore. A reported rollback did not count.

**Fix.** It counts too, from feature level 5.

**Test.** `abort_after_a_reported_rollback_keeps_the_earlier_parts`. The script passes.

**An abort before the report** still erased them. A discarded part's entry in the grace queue is now marked, and the part becomes `Unknown` if
a report has arrived when its grace period ends. `rollback_report_keeps_the_parts_that_are_in_their_grace_period` fails without that.

**Cost.** Such parts keep their space.

**A report after the grace period** came too late. A part's grace period now starts again while a gateway of its hospital may report a rollback: its lease spans an election that
follows the part's lease, and it has not run since. A stopped gateway therefore keeps only uploads from before that election, not all of its hospital's.
They stay for good if it never returns. `rollback_report_after_the_grace_period_keeps_the_parts` fails without the rule. Its earlier form had no election
and no lease of the reporter, and is now the test below.

**A lost lease.** If the lost second also held the opening of the gateway's only lease, no lease showed that it might report. From level 6 the leader waits for every unrevoked gateway
that has a process record, until that has sent it the positions of its durable record. Closed leases would name the same gateways, but one that only reads opens no lease, and would never end the wait.
`late_rollback_report_of_a_lost_lease_keeps_the_parts` fails without the rule. It costs one report a second from gateways that have not written, and a retired gateway
keeps the discarded parts that precede an election until it is revoked (`stopped_gateway_keeps_only_parts_from_before_an_election_until_its_revocation`).

**Still open** (`late_rollback_report_of_a_first_run_keeps_the_parts`). If the lost second also holds the gateway's first registration ever, the catalog has no trace of it: a hospital issues its certificate offline.
The catalog and every other gateway are then as in a history in which it never existed, and a client aborted an ordinary upload after an ordinary election.
So the only safe rule for the catalog would never free a part that spans an election. That leaks every such abort, and leaves its data on the operators' disks.
