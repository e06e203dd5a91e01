# Bug 1000: a restore joined a stale log file that starts at the log's end

**Found by** a model tester, who suspected it while reading the code of [bug 870](bug-870-overlapping-archive-logs.md), and reproduced by a model developer, also with 0.5.0.
All replicas and archives were rolled back across the start of a log file. A copy that was updated without deletions kept that file, and the new history ended exactly at its first index.
The restore exited with 0 and no warning, and a `node drain` of the lost history took effect.

**Cause.** Only its first index links a file to its predecessor. Another host's log that ended at that index was joined to it too.

**Fix.** A restore reads no file, other than the first, that starts at or after its log's end marker. Its entries count as damaged, so the restore fails unless another log covers them or the loss is accepted.
The archiver still reads such files of its own archive: it compares their end with its replica's log. No format changes.

**Test.** `log_file_beyond_the_end_marker_is_not_replayed` fails without the fix.

**Cost.** An intact file is refused too if the marker lags it: after a crash or a copy during the file's first append, or in a copy whose tool skips files of unchanged size.
The manual says how to restore those.
