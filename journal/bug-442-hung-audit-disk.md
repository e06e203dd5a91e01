# Bug 442: requests that reach a hung audit disk get no answer (open)

**Found by** a model tester. With the audit log's file system frozen, a GET and a PUT had no answer after 90 s. A request sent 14 s later got 503.

**Cause.** `audit_small_response` and `poll_audited_frame` await the record's confirmation without a timeout. `detect_stalls` refuses only new requests.

**No fix was attempted.** A timeout alone would falsify the log: the blocked write holds a record with status 200, which becomes durable
after the client has received an error. The writer would have to correct that record.

**Test.** Expected failure: `hung_audit_disk`.
