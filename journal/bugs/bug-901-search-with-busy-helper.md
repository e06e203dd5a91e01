# Bug 901: the search over stripes took a busy helper for a mismatch

**Found by** a model tester, in the fix of bug 851. Of 72 repairs, 6 to 8 counted as unrecoverable until their retry. Before that fix, they were never restored.

**Cause.** `restore_by_search` dropped a source after any fault, and then returned `DigestMismatch`.

**Fix.** It retries a busy source for up to 630 ms, because under contention most searches would otherwise restart.
It then still searches the other sources, and returns the transient fault if they do not suffice. The scheduler retries after "busy" or a stall, and parks the segment as
unrecoverable after "unreachable". So that fault no longer replaces the other two, as it could in `restore_by_stripes`. Both repairs do their I/O through `StripeIo`, which the tests simulate.

**Tests.** `transient_fault_of_any_request_is_no_digest_mismatch` and `unreachable_spare_does_not_hide_a_busy_helper` fail with the previous rules. The tester's script counted 29 unrecoverable
segments before, and none in three runs after. With its four streams per helper, `scrub start --wait` can still exit with 1, because a repair fails after 48 refusals.

**Cost.** An irreparable segment whose search meets a stalled or persistently busy source does not count as a failed repair until a later search ends, as in a repair by stripes.
