# One start with a fast clock stopped archive snapshots

**Found by** a model tester: `reports/future_generation_stops_archive_snapshots`.

**Cause.** A generation whose name lay in the future had the age 0, and its successors inherit that time.

**Fix.** The age runs on the monotonic clock. A resumed generation from the future is due at once.

**Test.** `generation_with_a_future_time_is_succeeded`.

**Result.** The tests failed without the fix. With it, they and the scripts above pass.

**Cost.** Until the clock passes the false time, each start of that replica writes a snapshot.
