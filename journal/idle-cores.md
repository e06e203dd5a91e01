# Why cores idle beside full run queues

**Question.** In the loaded rebuild on one machine, four to six of 32 cores are idle [while 46 threads wait](where-the-time-goes-one-machine.md#the-idle-cores). Which rule of the kernel causes that,
and what can a program do about it?

**Method.** The [main job](../docs/reference/performance.md) on 32 Zen 3 vCPUs with Linux 6.18 and tmpfs, with under 0.1 cores of steal time unless stated. No kernel setting was changed, and no physical
machine was measured. One build held all variants, which alternated in random order within a cluster. A run is 3.3 s of one rebuild under 5 GB/s of reads and 0.9 GB/s of uploads, so it has about 290 reads.
Its rate comes from the targets' counters. Two sources of noise had to be removed first:

- **Memory that the guest has never touched** costs page faults in the host, which show as no steal time. The nodes' disk threads then took 3.9 to 4.7 cores instead of 0.8, and two rebuilds reached 0.46 and 0.52 GB/s.
- **The seed of the arrivals** changes the load of so short a run. With six seeds, one build gave 0.64 to 1.04 GB/s. Later series use one seed, and still vary by 0.1.

## A synthetic program

A token passes around a ring of four threads, each of which computes for about 1 ms. With one token per ring, 32 rings can fill the machine. Idle cores, one run of 0.5 s each:

| Rings | 16 | 24 | 28 | 32 | 40 | 56 |
|---|---|---|---|---|---|---|
| With perfect placement | 16 | 8 | 4 | 0 | 0 | 0 |
| Wakeups by loopback TCP | 20.1 | 8.3 | 4.6 | 0.0 | 0.0 | 0.0 |
| By an eventfd | 20.0 | 8.8 | 7.1 | **6.1** | 0.5 | 0.2 |
| The same, and all but 14 rings at nice 15 | 20.3 | 8.8 | 7.2 | 6.1 | **4.6** | 1.0 |

- **At half load the guest packs threads:** 16 rings run on 12 cores. That fits its nonstandard `sched_vcpu_pack`, and ends by 24 rings. It probably slows the rebuild without load, and does not explain the loaded one.
- **From about 80% a wakeup no longer finds an idle core.** That fits the stock rule `SIS_UTIL`, which shortens the search to nothing at 85%. TCP hides it here, because it hints at the waker's core, which then sleeps.
- **Mixed weights keep cores idle** where equal weights would fill them.

If the waker keeps running, the same hint does harm. Six producers that each woke a consumer by TCP shared a core with it in 0% of the wakeups beside 20 busy threads at nice 15, in 28% beside 22, and in 79% beside 28.
With an eventfd it stayed at 0%. So a gateway meets its client and its nodes on its own core only when repair fills the machine, and **the rate and the read p99 compete**.

## The product

Two traces of `sched_switch`, `sched_waking`, `sched_wakeup` and `sched_migrate_task`, 1.2 s each. The first had untouched memory, and the second has the dedicated threads and nodes' runtimes of the next section.

| | First | Second |
|---|---|---|
| Idle cores | 5.0 | 4.9 |
| The least and the most idle core | 4%, 28% | 6%, 20% |
| Idle periods a second | 13,000 | 14,200 |
| Of those, begun while over four threads waited elsewhere | 99.7% | 100% |
| Their median and p99, ms | 0.22, 2.3 | 0.19, 2.2 |
| Times a second that a core pulled a thread instead of becoming idle | 2,150 | 3,300 |
| Idle time that a pull ended, not a wakeup | 4% | 2% |
| Wakeups onto a busy core while 4 or 5 others were idle; while 10 or 11 were | 67%; 41% | 68%; 52% |
| **Repair threads that waited behind another repair thread** | **16.1** | **12.5** |

The idle time is thousands of gaps of a fifth of a millisecond, on every core. A core that runs out of work pulls a thread in only 14 to 19% of the cases, while repair threads are piled on a few cores.
Two stock rules would do that. A core skips the pull if its recent idle periods were short. And it tries only the core with the highest load, which counts a repair thread as a thirtieth of a read, and fails if that
core's threads ran within 0.5 ms. **These rules are inferred from the kernel's design**, because this kernel has no scheduler statistics. One test supports the first: a thread per core that woke every 0.3 ms,
and so offered a pull each time, *raised* the idle cores from 4.5 to 5.2, and lowered the rate from 0.92 to 0.65 GB/s.

## What each change gains

Means of five or six runs, and of eight in the third series. Percentiles pool their reads. Compare only within a series. A rate's standard error is about 0.05 GB/s, and a p99 varies by 15 ms.

| First series, six seeds | GB/s | Read p50; p90; p99, ms | Idle cores |
|---|---|---|---|
| Unchanged | 0.92 | 87; 112; 141 | 4.5 |
| The client does not poll `status`, which saves 0.4 cores | 0.93 | 85; 111; 138 | 4.7 |
| Gateways' reads on 14 cores, and all else but repair on the other 18 | 1.01 | 89; 124; 169 | 4.3 |
| A preempted download moves to the core on which the kernel starts a new thread | 0.84 | 91; 132; 173 | 4.4 |
| Data messages of two blocks | 0.89 | 86; 112; 148 | 4.8 |
| `SPLICE_F_MORE` between a read's messages, and no handoff of the I/O driver (steal 0.3) | 0.91 | 87; 121; 181 | 4.5 |

| Second series | GB/s | Read p50; p90; p99, ms | Idle cores | Gateways' read cores |
|---|---|---|---|---|
| Unchanged | 0.92 | 88; 116; 149 | 4.2 | 6.13 |
| A repair thread that has waited 2 ms moves to another core | 1.00 | 91; 121; 153 | 3.8 | 6.17 |
| It moves to the core on which the kernel starts a new thread | 1.04 | 88; 120; 153 | 3.9 | 6.02 |
| Repair under `SCHED_IDLE` | 1.02 | 93; 126; 151 | 3.1 | 6.32 |
| Stripes sealed with AEGIS-256X2, not AES-256-GCM (ten runs) | 0.95 | 80; 105; 138 | 4.2 | 5.72 |
| A: a thread per download, which also writes its own control frames | 1.05 | 81; 112; 158 | 4.4 | 5.88 |
| B: a node serves each connection on a runtime of one thread | 0.91 | 85; 113; 154 | 4.3 | 6.11 |
| A and B | 1.01 | 80; 102; 138 | 4.5 | 5.94 |
| A, B and a lookahead of 10 MiB | 0.94 | 80; 104; 130 | 4.5 | 6.02 |
| A, B and 1 MiB unsent in the client's socket | 1.02 | 77; 99; 128 | 4.6 | 5.84 |

| Third series, half of it with B | GB/s | Read p50; p90; p99, ms | Steal, cores | Gateways' read cores |
|---|---|---|---|---|
| Unchanged | 0.89 | 86; 114; 149 | 0.5 | 5.96 |
| **A thread per download (kept)** | 0.99 | 78; 102; 137 | 0.3 | 5.74 |
| A | 0.96 | 79; 107; 138 | 0.3 | 5.81 |
| A, and 1 MiB unsent | 0.91 | 81; 125; 223 | 0.8 | 5.83 |
| That, but the drivers write requests and control frames | 0.94 | 79; 108; 140 | 0.4 | 5.69 |
| A, 2 MiB unsent, and writes of 1 MiB | 0.87 | 82; 114; 150 | 0.3 | 5.84 |
| A, 1 MiB unsent, and messages of two blocks | 0.96 | 80; 108; 136 | 0.3 | 5.91 |
| A, 1 MiB unsent, and nodes' read threads under `SCHED_BATCH` | 1.00 | 79; 103; 130 | 0.1 | 5.71 |

The four clusters with B had no steal time. There the kept change gave 0.99, 0.90, 1.12 and 1.09 GB/s against 0.74, 0.87, 1.20 and 0.89, and a p99 of 140, 133, 119 and 127 ms against 148, 144, 107 and 145.
So its gain in the rate is about twice the standard error, and one pair of four lost. It shortened the median by 5 to 9 ms in each of four comparisons. B saved the nodes 0.1 cores and gained nothing else.

**Wrong guesses:** that halving the wakeups within the nodes would fill the idle cores, and that larger batches to the client would. No variant that shortened the reads left fewer idle cores.

Every way of filling the gaps with repair gained about 0.1 GB/s and lengthened the reads, and each depends on this scheduler's behaviour, so none was kept.
AEGIS for stripes would save 7% of a gateway and 8 ms per read. It was not kept, because it would make a draft cipher a stored format.

**Why a thread per download helps.** A download yields every few milliseconds. On a shared runtime each yield wakes another worker, which wakes a third if it takes the task, and the download then
continues on whichever core that worker was given. A runtime with one thread wakes nobody, and the download stays where the load balancer has put it. It also no longer delays small requests.
The number of these threads is bounded, and a slow client keeps its thread, so further downloads run as before. A gateway that downloads saturate now has up to twice the runnable read threads, which lowers its uploads' share.

Closed loops show no gain. In three alternating runs of the commits before and after, the ranges overlap and the medians are 3 to 5% worse. That is probably the host, because uploads lost as much, and the change does not touch them.

| | Before | After |
|---|---|---|
| CPU-s per GB read | 2.17, 2.14, 2.23 | 2.15, 2.33, 2.27 |
| 0.3 MB GETs a second | 9,676, 9,817, 9,478 | 9,937, 9,063, 9,321 |
| 0.3 MB PUTs a second | 3,723, 3,839, 3,856 | 3,825, 3,535, 3,704 |

## Where the CPU time goes

Cores under the load, and the largest shares of each one's samples, in percent:

| Threads | Cores | Kernel copies | Ciphers | Other passes | Waking and switching |
|---|---|---|---|---|---|
| Gateways' reads | 5.9 | 29 | 20 | Decoding 8 | 7 |
| Nodes' reads | 4.0 | 18 | 7 | CRC 7, uncached stores 5 | 7 |
| Repair | 6.3 | 20 | 17 | BLAKE3 5, CRC 4, Mojette 4, uncached stores 4 | 3 |
| Gateways' uploads, without MD5's 1.4 | 2.9 | 7 | 12 | BLAKE3 18, copies 12, Mojette 5 | 8 |
| The client | 3.4 | 68 | | Verification 11 | 4 |

No other function exceeds 1.5% of a row. A `status` query is mostly the start of a process and its handshakes, and was not changed.

## Against release 0.9.0

Commit 6b6e5434, before these changes, in three alternating runs of closed loops. It always ran second, and the steal time averaged 0.3 cores. CPU-s per GB:

| | 0.9.0 | 6b6e5434 |
|---|---|---|
| Written | 6.96, 6.74, 6.66 | 6.64, 6.74, 6.35 |
| Read | 2.34, 2.39, 2.30 | 2.40, 2.48, 2.34 |
| Restored without load | 7.15, 7.34, 6.89 | 7.27, 7.43, 7.00 |
| Its rate, GB/s | 2.68, 2.66, 2.70 | 3.12, 3.01, 3.28 |
| Written, 0.3 MB objects | 21.9, 22.3, 21.4 | 20.3, 19.0, 19.5 |
| Read, 0.3 MB objects | 7.37, 7.47, 6.96 | 7.61, 7.32, 7.51 |

The write path has not regressed. Reads cost 2 to 4% more in each pair, with overlapping ranges, and the profile shows no new function. Restores cost 1 to 2% more at a rate that is 17% higher.

## What stands in the way

| Goal | Distance in these runs | Obstacle |
|---|---|---|
| A rebuild at 1.3 GB/s | 0.3 GB/s, or 1.8 cores at 6 CPU-s per GB | The gaps hold 4.8 cores, but repair that fills them gained at most 0.1 GB/s. Without them, reads and uploads would have to cost a tenth less, and no pass can be removed without a change of format |
| A read p99 of 100 ms | 30 to 37 ms | A download is on a core for about 65 ms. For every 5.6 that run, 0.9 wait behind a node's read thread, 0.5 behind the client, and 0.5 behind another gateway thread. Separate machines have only the last |
