# The archive continued after a failed fsync

**Found by** a model tester: `reports/archive_resumes_after_failed_fsync`. One failed fsync left a hole in the archived log,
and every later commit was lost in a restore while the backup's age showed 0 s.

**Cause.** The archiver resumed the generation, read the unwritten entries from the page cache, and took a second fsync for proof.

**Fix.** After a failed fsync or any damage, the generation is abandoned and a new one starts. A generation that is resumed, as
after a restart, is read with its cached pages evicted.

**Test.** `archiver_starts_a_generation_after_a_failed_fsync`. It makes the end marker's fsync fail. Only the script, which needs root, loses pages on a real device.

**Result.** The tests failed without the fix. With it, they and the scripts above pass.

**Cost.** One snapshot per failure, during which this replica's archive is stale and says so.
