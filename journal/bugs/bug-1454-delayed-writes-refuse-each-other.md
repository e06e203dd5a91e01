# Bug 1454: a saturated gateway refused most concurrent PUTs of one key

**Found by** a model tester, and listed as a known issue: up to 47 of 48.

**Cause.** A stalled write's fence is at the stall's start. Each write that had been sent with it got a later ticket, and so counted as newer.

**Fix.** The leader knows when the requests of a key's tickets were sent, and a write may follow those that were sent before its fence
([the design](../write-order.md#delayed-writes-that-follow-each-other)).

**Test.** `late_write_follows_the_late_writes_before_it_and_no_newer_one`.
