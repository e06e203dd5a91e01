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

Two later failures were tests that did not wait for their premise. Each was found by repeating new tests at a load of 80 to 180.

| Failure | Cause | Change |
|---|---|---|
| A receipt just after `upgrade finalize` also listed `lease_before_rollback`, in 2 of 3 runs | A lease from before the full stop counts until its gateway's first report at level 10 | The test waits for that report |
| `node drain` after a restore found no eligible node, in 1 of 3 runs | `writable` needs only five owners of one group, and the other node of that operator had not reported | The test waits for all nodes |

## Delays that expose a missing premise

A busy machine slows a test as much as its cluster, so it hides the races of an idle one. Three delays that slow only some steps were tried on the Rust tests, without being committed.

| Method | Runs | Found |
|---|---|---|
| Plain repetition, at a load of 100 to 900 | 4,776 | Nothing |
| A preloaded library delays each fsync by up to 10 or 30 ms | 187 | Nothing |
| `Stream::send_message` delays a seeded quarter of the message types, except Raft's, by up to 40 to 200 ms | 2,257, of 458 tests | [Bug 1701](bugs/bug-1701-scrub-test-needs-an-index.md) |
| The leader starts each change of the lease's roster 4 s late | 61 | The first of the following |

Two tests failed only under these delays, and are unchanged:

- `boundary_sizes_repair_to_the_same_bytes_and_decode_from_all_subsets` wipes each node once the previous one is repaired. Full redundancy does not include the roster, so three wipes within one change
  end the lease. That needs a change that outlasts two repairs and verifications, 1.1 s in that run, while the catalog commits their registrations.
- `reads_that_name_a_future_map_take_no_read_permit` sends 2,000 requests in sequence, and the delay applied to each.

## The upgrades under load

They check availability before any gateway is upgraded. So only released gateways refuse, and the rule for clock drift, which 0.9.0 lacks, has no part in it.
These runs used 8 cores of a shared machine, a disk, and development builds for the new processes.

| Load | Runs | Median write | Refusals per run | Writes per run |
|---|---|---|---|---|
| Two clusters | 6 | 14 to 23 ms | 0 | 450 to 500 |
| Four clusters and 12 busy loops | 6 | 61 to 77 ms | 1 to 5 | 590 to 720 |
| Two clusters and 40 busy loops, 0.6.0 | 3 | 62 to 202 ms | 3 to 25 | 1,000 to 1,800 |
| The same, 0.9.0 | 3 | 55 to 204 ms | 0 to 2 | 800 to 3,300 |

Both causes are delays that P2 allows, and that no single thread's stall shows:

- A gateway of 0.6.0 refuses a contended write, mostly a completion, that takes over 100 ms. Those are spread over the whole run.
- A gateway of 0.9.0 refuses the contended writes that wait over 200 ms for a new leader. All five in the second row began within 0.3 s of a handover.
  Two writes that wait get their tickets together, so the second one's fence precedes the first one's ticket.

The tests allow 1 in 100, so they bound a latency, and running them alone is right. They approach that limit at about four times the idle latency.

## `endless_scrub`

The case needs about 450 CPU-seconds, and the runner ends each case after 300 s. It took 108 s on 8 cores, so it times out with fewer than two, although it progresses.
Each of its 24,000 irreparable projections fails in about ten attempts, and the last five fetch one stripe each. Trying a chain with the
reported helper last would save an estimated third, and was not built.

At a load average of 115 it also failed after 30 s without progress, with 431 attempts in flight. Its counters reach their caps before the scrub's last attempts end:
in a run that passed, the nodes made 28,000 to 40,000 attempts each after 89% or more of their segments counted as unrecoverable. The attempts now count as progress too, up to those of one pass,
so an endless scrub still fails.
