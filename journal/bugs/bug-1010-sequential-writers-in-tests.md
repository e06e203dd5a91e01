# Bug 1010: tests required an overwrite to succeed across a stall of the machine

**Found by** a model tester, who paused each test and its cluster for 250 ms every few seconds. The `operations` tests
failed in 4 of 4 runs, and `test_malformed_headers_and_parameters` in 2 of 2, on 503 "the request was delayed".

**Cause.** The tests were wrong. A gateway dates the requests of the 100 ms after a stall at its start, so even one
client that overwrites its own key can get the refusal that P2 allows.

**Fix.** As for bug 1030, a thread of the test measures stalls of the CPU and the disk, independently of the cluster.

- `Traffic` accepts this one refusal only beside a measured stall, and then requires the key's previous body.
- `slow_write_supersedes_*`, which failed 2 of 4 paused runs, repeats its scenario after such a refusal. 24 of 24 passed.
- In `tests/s3`, `RawClient` and the `s3` fixture send such a write again, at most twice. Any other failure still counts.
- `delay_last_byte` waits after a measured stall for as long as P2 says that the stall counts. It still fails if stalls
  leave no such pause, which is the known issue `early_pause_refuses_upload`.
- `test_delayed_requests_take_effect_without_a_newer_write` separates its pause from that of the previous test. This
  was found by reading.

**Test.** With the same pauses, the tests with `Traffic` passed 3 of 3 runs, and so did the Python test with twice as many.
