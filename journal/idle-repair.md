# Repair under `SCHED_IDLE`

**Problem.** Background threads at nice 15 doubled a read's latency ([reads.md](reads.md)), so 0.8.0 limited the batches by their queue time, which left CPUs
idle. `SCHED_IDLE` alone starves repair and whatever waits for its locks ([bug 31](bugs/bug-031-idle-cpu-class.md)).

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

## Removal

Release 0.10.0 removed the policy, its watchdog and the minimum rate. 4c133874 had added them. [The runs](where-the-time-goes-one-machine.md) are on 32 Zen 3 vCPUs.

| Three alternating runs of the main job | Without load, GB/s | Idle cores | Under load, GB/s | Read p99, ms | Steal time under load, cores |
|---|---|---|---|---|---|
| `SCHED_IDLE` | 2.81, 2.53, 2.84 | 11.9, 12.9, 12.2 | 0.57, 0.57, 0.66 | 196, 171, 128 | 3.3, 3.5, 2.0 |
| Nice 15 | 2.67, 3.40, 3.27 | 9.1, 8.4, 8.5 | 0.56, 0.90, 0.71 | 174, 124, 144 | 4.4, 0.2, 2.5 |

Switching within one cluster gave 2.74 against 3.27 GB/s without load. Under load it gave 0.77 against 0.71, which is 1.4 standard errors, at read medians of 92 and 93 ms.
The kernel counts a CPU that runs only such threads as idle, so it also queues waking *repair* threads there while other CPUs have nothing to do.

The policy also needed `LimitNICE`, and logged a warning per thread where the change was denied. Beside busy loops it was seen with about 40 attempts that found a helper unreachable, and an upload of 2.8 s.
A priority inversion is the likely cause. That run was not repeated after the removal.

**What may be lost.** On 8 Zen 5 vCPUs, [one run](repair-data-path.md#batches-in-flight) had a read median of 45 ms with the policy and 61 without, at equal p99. Small machines were not measured again,
and the adaptive limit that preceded the policy has not returned.
