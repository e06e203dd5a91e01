# Refill and scrub of a large catalog

**Problem.** `max_log_bytes` cut the log during a snapshot transfer, so a refill that outlasted it would repeat indefinitely. This came from reading, and was not reproduced.
Lifting the limit only during the transfer is not enough, because the receiver then still needs that log. It is lifted until the receiver is within the limit. Half of the free space still bounds the log.

A follower was wiped under 1,000 overwrites a second, with a log of 256 KiB, on tmpfs and shared cores. The time is from its start until `status` showed a voter with a lag under 200, in three runs.

| Objects of 100 bytes | State after the refill | Seconds | Snapshots |
|---|---|---|---|
| 52,000 | 19 MB | 0.46, most of it polling | 1 |
| 503,000 | 156 MB | 1.15 to 1.42 | 1 |

**Extrapolated** linearly by bytes, the 250 GB of 330 million objects take 31 to 38 minutes. That assumes 110 MB/s from disk and link. A state beyond the leader's memory is read in key order, not file order, which may be slower.

The scrub ran at a constant rate, so its first pass would take 2.9 hours at that size, with every query sent to a second replica. Its rows now take at most an hour, the device at most six,
and it repeats within 24 hours. The step count comes from the tables' row counts. The pacing of a large state is tested only in virtual time.

A later measurement at 30,000 and 300,000 objects, with the scrubs, is in [docs/reference/capacity.md](figures-0.9.md#refill-and-scrubs). Its first attempt shared the cores with compilers, and its refills took up to six times as long.
