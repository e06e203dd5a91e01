# Bug 1359: `client_write_limit` stayed low after an overload

**Found by** a model tester, in the new [overload control](../overload.md). It showed 8 on an idle cluster.

**Cause.** Each write repeated the last signal, which set the capacity to that of the signal's time.

**Fix.** A repeated signal changes nothing.

**Tests.** `overload_lowers_the_capacity_for_seconds_and_refuses_no_short_queue` repeats one.
