# Bug 1384: elections restarted the mark-out timeout, and a missing lease did not stop it

**Found by** model testers (`nodes/election_restarts_mark_out_timeout`, `operations/lease_gap_marks_out_running_node`). A dead node stayed
in through a rolling restart, and a running node was marked out just after a restore.

**Cause.** The timer was the time since the last report to this leader. For the same reason, no outage was logged while leaders
changed within a minute.

**Fix.** The leader stores its [timers](../monitor-timers.md), and a mark-out counts only time with a lease.

**Test.** `mark_out_timeout_continues_across_elections`, `time_without_a_lease_does_not_count_towards_a_mark_out` and
`outage_is_logged_although_no_term_lasts_a_minute`.
