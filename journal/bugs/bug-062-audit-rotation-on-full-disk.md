# Bug 62: after a rotation on a full disk, the gateway never started again

**Found by:** a model tester (`s3/audit_rotation_after_short_write_blocks_restart`).

**Symptom:** the new log began in the middle of a record, and the next start refused it as foreign content.

**Cause:** the writer continued a short write in the new file.

**Fix:** a partial line is removed, and written again whole. A log that already starts with the end of a record is accepted.

**Tests:** `rotation_after_a_short_write_splits_no_line` and `log_may_start_with_the_end_of_a_record`. The script passes.

**Cost:** none.
