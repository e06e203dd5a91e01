# The CPU cost of a rebuild, and its effect on reads

Figures are from 8 vCPUs of a Zen 5 whose other 24 were compiling: 12 nodes, 4 gateways, tmpfs with huge pages, and 100 to 170 objects
of 60 MB. Equal runs differ by 10%, and some by 40%. Costs are CPU-seconds per restored GB. Links still had TLS records of 16 KiB.

## Profile of release 0.7.0

| Pass | Cost |
|---|---|
| Repair threads: TCP, scheduling and other kernel code | 1.21 |
| Link cipher | 0.85 |
| Socket copies and page zeroing | 0.52 |
| Masks; checksums; BLAKE3; terms; copies | 0.31; 0.28; 0.16; 0.14; 0.11 |
| Other user code | 0.58 |
| Disk threads: reads; writes | 0.60; 0.23 |
| Foreground threads, half of it in the catalog, which the benchmark polls for the status | 0.78 |
| Total | 5.8 |

A message of 256 KiB costs five data packets, an acknowledgement and half a credit frame on each link.

## Cache misses under the masks

A helper's checksum was the first pass over a block that a disk thread had read a megabyte earlier, so it ran at the speed of
DRAM. The target's copy into its record missed in the same way. XOR commutes, so the masks now go first, and their kernel prefetches
the block that the next pass needs. Checksum and term then run per block of 64 KiB, not per message.

| Two or three profiles each | Masks | Checksums | Terms | Copies | Sum | Link cipher, as a control |
|---|---|---|---|---|---|---|
| Before | 0.33, 0.34 | 0.27, 0.25 | 0.15, 0.19 | 0.10, 0.11 | 0.85, 0.89 | 0.84, 0.98 |
| After | 0.43 to 0.48 | 0.14 | 0.07 to 0.09 | 0.07 to 0.09 | 0.75 to 0.79 | 0.95 to 0.97 |

That is 0.13, or 2% of a repair, which whole runs cannot resolve. The 512-bit masks now wait for memory. The 256-bit kernel takes twice as
long and should hide more of the misses; that was not measured.

## Windows and read-ahead

| Four runs each, alternating | Cost | Of that, disk reads |
|---|---|---|
| Windows of 1 MiB, read-ahead of 2 MiB | 5.7 to 6.0 | 0.53 to 0.72 |
| Windows of 3 MiB, read-ahead of 6 MiB | 4.8 to 5.4 | 0.39 to 0.48 |
| The same, with messages of 512 KiB | 5.1 to 5.9 | 0.40 to 0.53 |
| The same, with messages of 1 MiB | 4.9 to 6.2 | 0.38 to 0.63 |

A second series, on a busier machine, repeated only the gain in disk reads, and did not show it with a read-ahead of 4 MiB. Those sizes also need 9 MiB for each
stream, which a helper's memory does not allow. So the target's window is 3 MiB, a helper's share is up to 6.75 MiB while it has few streams, and its budget is
half as large again. That combination was not measured by itself. Larger messages gain nothing.

## Batches in flight

Release 0.9.0 [replaced this limit](idle-repair.md).

25 reads and 4.5 uploads a second, with one schedule. Each row is one run with about 115 reads, so its p99 is the second slowest.

| Repair | GB/s | Read p50; p90; p99, ms | Upload p99, ms | Queue time per wakeup of a node's read threads, µs | Queue time per CPU time of repair threads |
|---|---|---|---|---|---|
| None | | 39; 52; 64 | 328 | 149 | |
| 16 batches | 0.51 | 61; 79; 95 | 673 | 220 | 7.0 |
| 2 batches | 0.51 | 52; 67; 78 | 377 | 178 | 2.7 |
| 16 batches under `SCHED_IDLE` | 0.48 | 45; 62; 92 | 429 | 138 | 7.8 |

At a quarter more load, the read threads waited 275 µs without repair, 338 with 2 batches and 296 with 16. Their delay so depends more on the reads than on
repair, and a threshold for it would stop repair on a busy machine without helping. Pacing repair to 0.14 GB/s did not lower the p99 there either.
What delays reads is the number of runnable repair threads, and their own queue time shows it. The limit therefore follows that ratio.

| Adaptive limit, three background threads | Limit | GB/s | Read p50; p90; p99, ms | Upload p99, ms |
|---|---|---|---|---|
| Off | 16 | 0.60 | 54; 68; 86 | 552 |
| Target ratio 3 | 2 to 5 | 0.42 | 57; 90; 145 | 740 |
| Target ratio 1.5 | 2 | 0.51 | 47; 62; 78 | 372 |

The last two rows ran at nearly the same limit, so their difference is the noise of this machine. On 8 cores the limit stays near its minimum.

The target sees only its own CPUs. Helpers could report their ratios, but one busy or lying operator is in four chains of five, and would
hold every target at its minimum rate. Omitting it as slow costs less.

## On 32 cores of a Zen 3

Three alternating runs with 300 objects, on a noisy host, before and after all changes of this entry. Links had large records with AEGIS.

| | Cost | Idle rebuild, GB/s | Read p99 under the design load, ms |
|---|---|---|---|
| Before | 12.95, 12.6, 11.9 | 1.66, 1.76, 1.98 | 4,491, 627, 415 |
| After | 11.45, 11.06, 10.2 | 1.99, 2.10, 2.29 | 1,828, 454, 230 |

The loaded rebuild reached 0.37 to 0.45 GB/s, but outlasted its load of 10 s, so that overstates it. The target ratio was not tuned there.
The cheaper link cipher gained little on that machine, so its limit is probably memory traffic and not arithmetic.

## Start and end

In a profile of a rebuild of 1.2 s on 8 cores, repair threads ran from 50 ms after the replacement command started, and until 50 ms before the benchmark saw the end.
That time is the command and the polling, so nothing was changed.

## Twenty thousand repairs

A target holds each projection until it has verified the digest, so 1 MiB for each repair of a 1 MiB projection remains out of reach. The bound that holds is per node.
A test of 21,000 segments with default settings shows it; about 1,000 of them are in flight at the pause. Its first run failed an exact count of the projections stored during
the pause, because batches whose blocks have already left the paused helpers complete too (110 projections in the second run). The count is now a minimum, and the test checks each
segment that has four live helpers.

## Read-ahead of small batches

With only a budget in bytes, a helper held the whole projection of each of its 200 and more waiting streams. In `hundreds_of_repairs_survive_paused_helpers` a repair
peaked at 826 to 982 KiB in five runs, against a limit of 1,024. With read-ahead for at most 150 streams it peaks at 673 to 703 KiB in five, and the last commit comes no later.
Batches of 1 MiB or more spend the bytes first, so they are not affected. The cost to small batches on a spinning disk was not measured.

## Who reads a link's socket

On Zen 3 a pass over cached data is nearly free, and one over cold data costs 0.3 to 0.5. A connection's driver reads ahead into a new buffer for each message, which is cold when the
helper uses it. The lease should prevent that, but in profiles of a rebuild of 0.9 GB on 8 vCPUs the driver did about half of the reading. One profile each:

| Change, cumulative | The driver's share of the time in socket reads |
|---|---|
| None | 55%, 54% |
| A background stream takes the lease when it opens and with each message, for 500 ms | 59% |
| A batch of 2 MiB or more waits up to 100 ms for a connection of its own | 14% |

**Wrong guess:** that expired leases were the cause. Pools grew by one connection per opened stream, and each stream that shared meanwhile also ended its neighbor's lease.
A helper also waited for credit before it received a message, and not between the term and the encryption.

**All three were reverted** (commit 67cdb642). In idle rebuilds on 32 Zen 3 vCPUs they cost 6.4 to 7.0 CPU-s per GB against 6.1 to 7.2 without, and restored 1.2 to 2.1 GB/s against
2.3 to 2.7, in nine runs each. The first rebuild of a cluster was the slowest. The likely cause, not verified: a stream claims the lease on a new connection before the driver has
registered the socket, so nothing reads it until the next timer.

## What failed

- **A smaller working set.** With 1, 2, 4 and 16 batches an idle rebuild cost 5.1, 5.8, 5.5 and 5.9. One batch lost a quarter of the rate.
- **Fewer background threads.** One thread for each node cost 5.3 to 5.7, and six 5.6 to 6.2. One thread would limit a target to a core.
