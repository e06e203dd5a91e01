# Bug 1381: an outage that ended the lease was not logged

**Found by** a model tester (`operations/outage_of_three_operators_is_not_logged`). Three operators were down for 100 s, and no event said so.

**Cause.** An outage is logged after 60 s, which is also the lease's duration, and the leader polled its monitor only with a lease.

**Fix.** The leader logs losses without a lease too, and `status` lists them.

**Test.** `outage_is_listed_and_logged_without_a_lease`, and the tester's script for the leader's poll.
