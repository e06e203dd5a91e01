# Repair under `SCHED_IDLE`

**Problem.** Background threads at nice 15 doubled a read's latency ([reads.md](reads.md)), so 0.8.0 limited the batches by their queue time, which left CPUs
idle. `SCHED_IDLE` alone starves repair and whatever waits for its locks ([bug 31](bug-031-idle-cpu-class.md)).

| Option | Outcome |
|---|---|
| A second pool of threads, always idle | Rejected by argument. It needs its own connections, a batch could not move between the pools, and a starved thread would still hold the allocator's and the store's locks |
| **One pool, whose policy a watchdog switches** | Chosen. The return from `SCHED_IDLE` to nice 15 needs only an `RLIMIT_NICE` of 5, which grants nothing above nice 15. Without it the policy never changes |
| The watchdog alone, with a minimum in CPU time | Rejected. A helper does not know the deadline of its targets, so the request says whether the target is behind |
| "Runnable at two checks, with little CPU time" as the test for starvation | Rejected by calculation: a mostly sleeping worker meets it by chance several times a second |

A commit holds its group's lock across several steps, so it now runs on the upload threads.

## Measurements

32 Zen 3 vCPUs, tmpfs, 150 objects, 5 GB/s of reads and 0.9 GB/s of uploads for 10 s, with the read and upload paths of 0.8.0. Each cell has three runs, of which the first
had a busy host. Rates below 0.26 outlasted the load, which overstates them.

| | GB/s | Read p99, ms | Idle cores |
|---|---|---|---|
| Nice 15 and the adaptive limit | 0.20, 0.23, 0.24 | 1,284, 480, 252 | 2.4, 3.1, 3.1 |
| `SCHED_IDLE`, 16 batches | 0.18, 0.24, 0.30 | 1,852, 347, 282 | 2.4, 2.6, 1.7 |
| `SCHED_IDLE`, 3 batches | 0.18, 0.23, 0.23 | 1,940, 229, 315 | 4.7, 4.9, 3.7 |

**Wrong guess:** that the policy would halve the p99 there, as it does beside threads that only compute. Reads and uploads alone nearly saturated that machine, and repair's
memory traffic slows them under any policy. These ranges overlap. Few batches leave cores idle without a lower p99, so the adaptive limit was removed (last in 7f52abed).

With helpers and reads served from the page cache, 8 s of load and 16 batches, three runs each:

| | GB/s | Read p99, ms | Upload p99, ms |
|---|---|---|---|
| Nice 15 | 0.34, 0.55, 0.52 | 197, 139, 134 | 1,029, 589, 555 |
| `SCHED_IDLE` | 0.53, 0.40, 0.56 | 156, 177, 134 | 676, 758, 544 |
| `SCHED_IDLE`, two background threads per node, not six | 0.43, 0.56, 0.54 | 193, 133, 154 | 808, 525, 645 |

**The policy's own gain is not shown on that machine.** These runs include the [reverted lease change](repair-data-path.md#who-reads-a-links-socket), and 4 to 6 cores were idle.
