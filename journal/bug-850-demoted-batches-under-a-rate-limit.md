# Bug 850: under a rate limit, a node did not return to `max_in_flight` after a stall

**Found by** a run of `twenty_thousand_repairs_survive_paused_helpers` on release 0.5.0. After 60 s, 20,723 of 21,000 repairs were in flight, each with a block. None
was restored, and the other 277 were in no batch.

**Cause.** A batch that waits 10 s for a block lowers the limit for demoted segments to one batch ([bug 303](bug-303-saturated-disks-stop-repair.md)). Only the end of a
batch raised it, and under the test's ceiling of 1 byte a second none ends. Batches that waited for the target's own ceiling thus counted as load on the helpers. This is
inferred from those counters and the code: the run recorded no scheduler state.

**Fix.** A batch reports whether it waits for `max_bytes_per_second`. While all do, the limit is at least twice their number.

**Rejected.** Taking every rate-limited batch with a first block for throttled would undo bug 303's fix under a ceiling that is never reached.

**Test.** `stalled_groups_regain_all_batches_under_a_rate_limit` had 1 of 200 repairs in flight before the fix.
