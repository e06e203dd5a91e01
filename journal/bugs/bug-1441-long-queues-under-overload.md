# Bug 1441: under a lasting overload every write waited for seconds

**Found by** a model, with `measure_overload.py`. At five times a catalog's capacity on 16 gateways, the median PUT took 4.3 s, and 13,650 refusals took over 1 s.

**Cause.** Each gateway kept 256 writes of a key waiting, however few it ran. Each refusal of a small PUT also closed its connection, because its body was unread.

**Fix.** A queue that has overflowed stays short while refusals continue ([overload](../overload.md)). A refused body of at most 64 KiB that was sent without `Expect` is discarded.

**Tests.** `congested_queue_that_has_overflowed_starts_no_old_request_and_keeps_the_server_busy`, `client_with_256_threads_is_never_refused_and_an_overflow_ends` and
`test_refusal_of_a_small_put_keeps_its_connection`.
