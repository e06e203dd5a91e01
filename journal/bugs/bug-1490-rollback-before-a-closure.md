# Bug 1490: a rollback between a report and a closure deleted the lost write

**Found by** a model, by reading. It was not reproduced with real processes.

**How it shows.** A gateway reports its last acknowledged commits, and then closes its lease. The catalog is rolled back between the two requests, and the gateway exits
before its next report, as it does after the closure of its shutdown. The segments of the lost commits are then dead, and the nodes delete them.

**Cause.** One leader checked the positions, and another committed the closure.

**Fix.** The closure's request carries the positions, and the leader that logs it checks them first. The log's format is unchanged. The separate report remains for a leader of 0.9.0.
Treating each closure after an election as an expiry was the other option: it would leave an unconfirmed lease behind each command-line tool.

**Tests.** `closure_with_a_lost_position_keeps_the_segments_of_its_lease` and `closure_of_a_lease_carries_the_acknowledged_positions`.
