# Bug 611: an attempt at bug 451 let slow replicas make a queued write look new

**Found by** a model tester, in that unreleased attempt. With two or more replicas 10 s slow, a PUT that had been queued for 10 s undid its client's newer one.

**Cause.** A date counted as current within 3 s of the median of the gateway's clock and two replicas', so the newer write's date passed for one from a
corrected clock.

**Fix.** The attempt was undone: only the gateway's clock counts. The 503 of [bug 451](bug-451-corrected-client-clock.md) beside a wrong gateway clock is open again.

**Test.** `test_slow_replicas_do_not_let_a_queued_write_pass` fails without the fix.
