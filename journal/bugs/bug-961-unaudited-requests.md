# Bug 961: a request had no audit record if its client left before the gateway read it

**Found by** a model tester. After a pause of the gateway for 1 s, 30 of 30 abandoned requests had none.

**Cause.** The request's future created the record. hyper saw the end of the stream, and dropped that future before its first poll.

**Fix.** The future holds the request in a `PendingRequest`, which writes the record when it is dropped. That also covers an upload that is dropped while it changes threads.

**Test.** `test_audit_log_records_a_request_whose_client_left_before_it_was_read` fails without the fix. The script passes.
