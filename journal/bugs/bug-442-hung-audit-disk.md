# Bug 442: requests that reached a hung audit disk got no answer

**Found by** a model tester. With the audit log's file system frozen, a GET and a PUT had no answer after 90 s. A request sent 14 s later got 503.

**Cause.** `audit_small_response` and `poll_audited_frame` awaited the record's confirmation without a timeout. `detect_stalls` refused only new requests.

**Fix.** Once a write or a sync has lasted 20 s, the waiting responses fail as they do after a failed write. A timeout alone would falsify the log,
because the blocked write holds a record with status 200. So the writer appends a corrected record with the same `request_id` when the disk
returns. One atomic flag decides between the timeout and the writer's release.

**Tests.** `response_times_out_during_a_stall_and_its_last_record_says_so` fails without the fix, and `test_response_fails_if_the_log_hangs_for_long`
runs it on a gateway. In the tester's script, with a frozen ext4, the GET got 503 and the PUT 500.

**Cost.** A request can have two records, of which the last is right. If the gateway is killed between them, the log reports a response that was not sent.
