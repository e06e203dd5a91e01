# Bug 1615: after a restore, the timer of an earlier outage marked out a node early

**Found by** a model tester. With a `mark_out_timeout` of 40 s, the node was out after 10.

**Cause.** The backup had the timer of [bug 1384](bug-1384-election-restarts-mark-out.md), and the restore had lost the commit that ended it.

**Fix.** A restore removes the timers.

**Test.** `mark_out_timeout_restarts_at_a_restore`.
