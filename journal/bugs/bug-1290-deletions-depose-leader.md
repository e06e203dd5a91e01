# Bug 1290: one access key's deletions deposed the leader

**Found by** a model tester: 128 concurrent DeleteObjects caused up to 10 leader changes, and stalled another hospital for seconds.

**Cause.** An entry was bounded by bytes, which allowed 35,000 keys in one transaction. All hospitals shared one queue. A leader that was
busy for 1 s handed over, as did one that left a request unanswered for 10 s.

**Fix.** Entries close at 1,000 rows, and hospitals have fair queues. A handover needs a faster voter, or a leader that answers nothing
([design](../overload.md)).

**Test.** `each_large_deletion_has_its_own_log_entry`, `control_commands_and_another_hospital_pass_a_backlog`,
`stalled_leader_stays_until_another_voter_is_faster`.
