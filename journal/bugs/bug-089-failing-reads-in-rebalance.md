# `status` reported failing reads during a rebalance

**Found by** a model tester: `repair/status_reports_failing_reads_during_rebalance`. Two critical alerts' conditions held while every GET succeeded.

**Cause.** Beyond its budget of rows, the status counted a group by its complete current owners alone.

**Fix.** Such a group also counts each moving slot whose sources are all up, minus one slot for a missing acknowledgement.

**Test.** `moves_of_a_group_beyond_the_row_limit_raise_no_alarm`.

**Result.** The tests failed without the fix. With it, they and the scripts above pass.

**The remainder** (`rebalance_election`, `rebalance_two_operators_down`). A new leader did not trust what a moving slot had acknowledged
before the election, and the estimate always subtracted a slot. With the check of [bug 27](bug-027-emptied-previous-owner.md), the previous
owner reports through which commit it holds everything, and the new owner does so for the commits after the move. A slot that they cover
together counts in full. `checked_move_raises_no_alarm_after_an_election_with_two_operators_down` failed before, and both scripts pass.

**Cost.** A node with moving groups sends one more query a second. If two operators are down and a moving slot lacks one segment, a group beyond
the row limit still counts at its lower bound as a whole.
