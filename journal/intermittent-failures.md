# Intermittent test failures

Three tests failed once each, on 32 cores at a load of 100 to 190. All runs used tmpfs and loopback.

| Failure | Cause | Change |
|---|---|---|
| A scrub reported six reparable projections as unrepaired | It gave up after 10 s without a restored byte. The repairs were parked with a backoff of up to 10 s, and their `SCHED_IDLE` threads were starved | The scrub resets the backoff, and its timeout starts only after each repair has failed |
| The same test's rebuild took 45 s | A segment without four whole projections needs about eleven batches, which all ran as class Repair. One silent helper parked it as unrecoverable | A helper that lacks a block no longer counts as a projection, so the segment is urgent. It resumes when a silent helper answers |
| 43 of 525 repairs passed a ceiling of 1 byte a second | Inferred: a restarted helper was up before its watermark reached the targets, so the segments that it had not acknowledged were urgent. That is the safe choice | The test waits for the hints |
| A replacement got "has not caught up since its restart" for 10 s | After a redirect, the client continued from the host after the named one. A stale replica there named it again, and the other three were never asked | A redirect leaves the rotation where it is |

The redirect loop reproduces that message with mock replicas. The original logs were lost, so it is not proven
to be that failure's cause.

Wrong guesses for the scrub were overlapping damage offsets and the store's damage marks. The logs showed five
different stripes, and intact blocks that stayed readable.

One seeded history uses 3.1 cores on average, and the tests allowed two per cluster; they now allow four. With
18 clusters on 16 cores, at a load of 300, three of six stripe rebuilds exceeded 60 s before segments with damaged
helpers were urgent. In four of ten histories a killed process did not exit within 30 s, probably because its
`SCHED_IDLE` threads must run to exit. A session per process would end the starvation, but would leave the test's
own proxies one share among 200, and was not tried. A machine with fewer than eight cores still runs two clusters.

The simulation's replay failed only on ext4. Replicas exchange their state file's block count, which changes with the
kernel's writeback, and so changed the ciphertext. With a `sync` every 2 s, three runs of each of four scenarios gave
twelve trace hashes. With the file's length in its place, they gave four.
