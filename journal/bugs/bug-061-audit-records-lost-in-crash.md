# Bug 61: a killed gateway lost the records of answered requests

**Found by:** already on record; a model tester reproduced it (`known/gateway_crash_loses_audit_records`).

**Symptom:** after SIGKILL, 13 to 41 of 180 answered requests had no line.

**Cause:** records stayed in memory for up to 100 ms after the response.

**Fix:** a response of up to 64 KiB is sent once `write` has returned for its record. A larger one withholds its last frame.
If the write fails, a read gets 503 or is aborted, a mutation gets 500, and the record says so. Syncs run on another thread,
every 100 ms.

**Tests:** `test_record_precedes_the_end_of_the_response` and `test_response_fails_if_its_record_cannot_be_written` fail on
0.3.0. The script passes.

**Cost:** each response waits for another thread and one buffered write. That was not measured on an idle machine.

## Power failures

**Symptom:** a power failure lost the records since the last sync (`power_loss_audit_records`).

**Fix:** the writer syncs each batch before it releases the batch's responses; records that arrive meanwhile share the next
sync. A failed sync fails those responses like a failed write. The directory is synced too when the log is opened, since a new
file could otherwise vanish whole. The sync thread is gone.

**Test:** `response_is_released_only_after_a_successful_sync` fails without the fix. The script passes: 60 of 60 records after
three power failures. `directory_of_a_new_log_is_synced_after_the_file_exists` fails without the directory's sync.

**Cost:** every response, reads included, waits for one to two `fdatasync` calls of the log's disk. A slow disk now slows every
request. Three alternating runs of 2 s with 4 KiB objects, on one ext4 disk of an idle 32-core virtual machine, include all other fixes:

| Requests a second | GET, 1 client | GET, 32 clients | PUT, 1 client | PUT, 32 clients |
|---|---|---|---|---|
| 0.4.0 | 849, 924, 759 | 10,264, 10,115, 9,699 | 208, 213, 197 | 2,083, 2,048, 1,855 |
| 2c68180 | 635, 651, 618 | 7,095, 6,855, 6,595 | 164, 178, 175 | 1,814, 1,897, 1,926 |

A request that a crash interrupts, such as a large GET before its last frame, has no record. It was not answered.
