# Bug 850: under a rate limit, a node did not return to `max_in_flight` after a stall

**Found by** a run of `twenty_thousand_repairs_survive_paused_helpers` on release 0.5.0. After 60 s, 20,723 of 21,000 repairs were in flight, each with a block. None
was restored, and the other 277 were in no batch.

**Cause.** A batch that waits 10 s for a block lowers the limit for demoted segments to one batch ([bug 303](bug-303-saturated-disks-stop-repair.md)). Only the end of a
batch raised it, and under the test's ceiling of 1 byte a second none ends. Batches that waited for the target's own ceiling thus counted as load on the helpers. This is
inferred from those counters and the code: the run recorded no scheduler state. A cluster of 0.5.0 with 60 repairs and `max_helper_bytes_per_second = 14000`
reached the same state, with 26 in flight.

**Fix.** A batch reports whether it waits for `max_bytes_per_second`. Whenever all do, the limit admits more batches: one, then two, then four.

**Failed attempt.** Doubling the whole number sent the same burst to a saturated helper again and again, and each was aborted after 10 s.

**Rejected.** Taking every rate-limited batch with a first block for throttled would undo bug 303's fix under a ceiling that is never reached.

**Test.** `stalled_groups_regain_all_batches_under_a_rate_limit` had 1 of 200 repairs in flight before the fix.
