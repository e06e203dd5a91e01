# Bug 9: read errors made a node forget intact projections

**Found by** a model tester: `store/transient_read_error_in_sweep` and `store/transient_read_error_in_recovery`. With two operators
lost, a few seconds of `EIO` on a third left 0 and 7 of 40 objects readable. The node stayed healthy.

**Cause.** An unreadable index counted as empty, and an unreadable prefix as garbage. Both a listing and a recovery then quarantined
the records, the next index write made that durable, and nothing read a quarantine again. A clean scrub or a release erased it,
with any grace-period, uncommitted or unknown projection in it.

**Fix.**

- A listing returns the error and removes no location.
- An error counts as a bad sector only if it repeats after a successful read of `identity`. Otherwise the load fails and is retried.
- That probe misses an outage of a part of the device. So a quarantine is scanned again at each start, every minute while it has an
  unreadable block, and before its erasure. That also recovers what 0.3.0 has hidden and not yet erased. An adoption rewrites the
  whole index: after a mere `Put` entry the span would stay quarantined, and be erased.
- While a quarantined block is unreadable, a miss in that group is "unavailable".

**Tests.** In `read_errors.rs`; each failed before: `read_errors_during_a_listing_remove_no_record`,
`device_outage_fails_a_load_and_the_next_request_repeats_it`, `records_that_were_unreadable_in_a_recovery_are_adopted_later`,
`end_of_a_quarantine_erases_no_intact_record` and `read_error_in_a_recovery_does_not_erase_the_repaired_copy`. Both scripts pass.

**Cost.** A bad sector is read at least twice. With bad sectors in both a group's index and a prefix, the group's listings and
deletions fail until that record is read or deleted, or the node restarts.

**After the fix,** a model tester found a regression: beside an unreadable quarantined block, the scrub took an absent
projection's "unavailable" for a permission error, and repaired nothing. It now checks the presence too
(`scrub_restores_an_absent_projection_beside_an_unreadable_quarantine`, which failed before).

**The remainder,** which a model found in this journal.

- A quarantine with an unreadable block was erased after 24 hours. The block may hold a retained, uncommitted or unknown projection, so
  such a quarantine now never ends. `record_that_is_unreadable_for_days_is_not_erased` failed before.
- After a restart, a segment in such a block was "not found" until the first rescan. Treating every quarantine as unreadable until
  then failed four crash tests, because a torn append is quarantined too. The load now scans the quarantine, up to its first unreadable
  block. `unreadable_record_is_not_absent_before_the_first_rescan` failed before.

`corrupt_block_at_any_offset_costs_one_record_in_a_rebuild_and_a_compaction` required the erasure of an unreadable prefix, with a retention
of zero. It now requires that the extent stays, and that it is removed once the block is readable.

**Cost of that.** A permanent bad sector keeps its group's quarantined blocks, unerased, and misses in that group stay "unavailable". After
24 hours only a start and a scrub read the sector. A load takes as long as the scan.
