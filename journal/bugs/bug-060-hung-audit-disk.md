# Bug 60: with a hung audit disk, reads were served without a record

**Found by:** a model tester (`s3/frozen_audit_disk_serves_unaudited_requests`).

**Symptom:** the gateway stayed ready, and none of 527 served reads had a record.

**Cause:** only an error, or 32,768 queued records, stopped the service.

**Fix:** a response waits for its record ([bug 61](bug-061-audit-records-lost-in-crash.md)). A write or sync that lasts 10 s
ends readiness, and new requests get 503. The time is counted in polls, so a pause of the whole process is no stall.

**Tests:** `test_hung_log_withholds_responses_and_ends_readiness` fails on 0.3.0. The script passes.

**Cost:** requests of those first 10 s wait until the disk returns, or [for 20 s](bug-442-hung-audit-disk.md).
