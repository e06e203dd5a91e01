# Bug 97: a reader above the minimum rate was cut off

**Found by:** a model tester (`datapath/reader_above_minimum_rate_is_disconnected`).

**Symptom:** half of the readers that slowed to twice the minimum rate got truncated responses.

**Cause:** a large receive buffer reopens its window only in large steps, and the earned waiting time was limited to
`body_timeout`.

**Fix:** the limit also includes the time for a quarter of the largest window that the client has advertised. A fixed
allowance would keep a client that never reads for minutes.

**Tests:** `test_reader_above_the_minimum_rate_gets_the_whole_response` fails without the fix. The script passes.

**Cost:** one `getsockopt` per write of 16 KiB or more. A client with a 32 MiB window that stops reading stays for up to 35
minutes.

That time stays: until its window reopens, such a client looks like one that reads at the minimum rate. It holds about 1 MiB of
its own key's memory, and since the second fix of [bug 83](bug-083-idle-connections.md) a connection of its own key's share.

On loopback, a full receive buffer of 8 MiB accepted no byte until its client had read 768 KiB, which takes 192 s at the minimum rate. That was the largest
buffer that `SO_RCVBUF` could set. At that ratio 32 MiB takes 13 minutes, so a limit of ten would bring this bug back.

So it is a limit in the manual, tested by `stopped_reader_with_any_window_expires_within_36_minutes`.

A second model checked the argument, and that the test asserts the behaviour which the manual states.
