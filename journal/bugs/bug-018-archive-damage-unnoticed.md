# An archive with a removed or damaged file counted as current

**Found by** a model tester: `restore/archive_misses_removed_log_file`. After the removal of an older log file, a restore gave 1 of
about 2,700 objects while the backup's age showed 1 s.

**Cause.** The archiver checked only the snapshot's presence and the last log file's size, and never read anything again.
Resuming did not check that the log starts at the snapshot.

**Fix.** Each pass checks the size of every log file. A task verifies the current generation's snapshot and log from the device, paced
by bytes, so that a stall does not postpone it. Resuming checks the log's start. Any damage or read error starts a new generation.

**Tests.** `archiver_starts_a_generation_when_a_file_is_altered` and `generation_whose_log_starts_late_is_not_resumed`.

**Result.** The tests failed without the fix. With it, they and the scripts above pass.

**Cost.** Reads of the archive at a mean of 4 MiB/s at most, and one `stat` per 8 MiB of log and pass.
