# Where a read spends its time

**Question.** During the loaded rebuild a 60 MB read takes 83 ms, and its p99 is 128 against a goal of 100. Which stage is serial, and why are the slowest reads slow?

**Method.** The [main job](../docs/reference/performance.md) on 32 Zen 3 vCPUs with Linux 6.18: 300 objects on tmpfs, 12 nodes, 4 gateways, and 5 GB/s of reads and 0.9 GB/s of uploads for 8 s.
A temporary probe timed each poll of the connection's task, its thread's CPU time, and each gap by its cause. One build held all variants, which alternated, five to a cluster.
**The host was busy**, so each run names its steal time in vCPUs. Several rebuilds outlasted their load.

## One read

Means in ms, over the middle fifth and over the slowest 1% of 1,528 reads in three runs (steal 3.1, 1.0, 0.1). The client measured a p50 of 86, a p90 of 120 and a p99 of 151.

| State of the connection's task | Typical | Slowest 1% |
|---|---|---|
| **On a CPU** | **57.6** | 66.8 |
| **Within a poll, but preempted** | **19.1** | **69.9** |
| Waiting for the catalog or for nodes | 3.1 | 12.1 |
| Waiting for the client to read | 3.6 | 7.2 |
| Woken, and not yet polled | 1.0 | 2.6 |
| Total | 84.4 | 158.5 |

| The first two rows, by work | Typical | Slowest 1% | Typical, never preempted |
|---|---|---|---|
| Receiving and the link's cipher | 21.5 | 43.4 | 16.9 |
| Decoding and AES-GCM | 19.9 | 30.4 | 16.5 |
| The socket write | 28.0 | 43.8 | 24.3 |
| For comparison: the lookup has ended after | 4.1 | 5.6 | 3.9 |
| The first byte is ready after | 5.6 | 10.1 | 4.4 |

**The limit is 39 ms:** the client's single thread needs that much CPU time to receive and verify 60 MB (0.64 to 0.68 CPU-s per GB). A typical read takes 2.2 times that, and one thread of the gateway cannot go below 1.5 times.

So the serial stage is the gateway's thread, and the tail is the kernel's run queue. Shared connections, the runtime's queue, the lookup and the nodes do not matter. A trace of `sched_switch` for 2 s shows who takes the thread's CPU:

| Thread | ms per read | Times per read |
|---|---|---|
| The client | 8.1 | 9.6 |
| A node's read thread | 7.0 | 5.8 |
| Another read thread of a gateway | 4.0 | 6.2 |
| `ksoftirqd` | 2.0 | 3.2 |
| Catalog; repair | 0.7; 0.5 | 1.9; 0.4 |

**During 99% of that time another vCPU was idle, 4.6 on average**, and the kernel moved the preempted thread in 2% of the cases. The likely cause is that loopback TCP wakes its reader with a hint for the waker's CPU,
and that this kernel, which has a non-standard `sched_vcpu_pack`, rarely selects an idle vCPU instead. No setting of the kernel was changed to test that. Clients and nodes on other machines cannot preempt a gateway.

## What was tried

None of it was kept. Each cell is one run: p50; p99 in ms, and the steal time in parentheses if it exceeded 0.5.

| First series | Under load | CPU-s per GB, closed loop |
|---|---|---|
| Unchanged | 85; 209 (2.1), 76; 121, 85; 145 | 2.06, 2.10, 2.06 |
| Two threads take turns: each decodes 1 MiB, and writes it while the other decodes | 96; 158, 312; 882 (6.8), 93; 157 | 2.50 |
| The same with 2 MiB | 96; 204 (2.5), 132; 738 (5.8), 97; 197 | 2.55, 2.65 |
| And with 2 MiB unsent and a lookahead of 6 MiB | 85; 145, 75; 130, 92; 155 | 2.51 |
| One thread decodes 2 MiB, and another writes | 135; 296 (4.0), 88; 143, 97; 180 | |
| 1 MiB of HTTP buffer and 2 MiB unsent | | 2.13, 2.27 |
| No handoff of tokio's I/O driver | | 2.04 |

**Wrong guess:** that a second thread would bring the median near the decoder's 45 ms. Every batch then needs a wakeup, which meets the same placement: the decoder queued 13 to 22 ms and was preempted for 11 to 21.
The gateways also took 1.2 more cores, and the rebuild fell from 0.69 to 0.76 GB/s to 0.61 to 0.66.

| Second series | Under load | CPU-s per GB, closed loop |
|---|---|---|
| Unchanged | 96; 165 (3.1), 80; 124 (1.0), 83; 136 | 2.19, 2.13, 2.16 |
| A preempted thread moves itself to another CPU | 96; 173 (1.9), 91; 156 | |
| Gateways at nice -10 with a slice of 0.5 ms | 95; 159 (3.0), 85; 144 | |
| Nodes' read threads under `SCHED_BATCH`, so that they preempt nobody | 103; 175 (4.1), 79; 130 | |
| Gateways' read threads under `SCHED_RR` | 111; 345 (3.9), 79; 147 (0.7) | |
| Those of gateways and nodes | 77; 150 (1.7), 72; 136 | |
| 2 MiB unsent | 83; 139 | 2.14 |
| And writes of 2 MiB, so that the client wakes less often | 105; 169 (2.7), 80; 136 | 2.42, 2.46 |

`SCHED_RR` removes the preemption (1.2 ms) and 10 ms of the median, but the client then queues behind the gateway: the slowest 1% wait 62 ms for it. It would also starve uploads and the catalog.

Sharing a fetch among concurrent reads was rejected by calculation. With Zipf 0.9 over 300 objects two reads name the same one in 2.7% of the cases, and a gateway has 1.7 in flight, so under 5% of the reads overlap another at all.

## CPU time

Percent of the read threads' samples in the closed loop, where a gateway takes 1.24 CPU-s per GB and the nodes 0.77:

| | Kernel copies | Ciphers | Decoding; CRC | Stores past the cache | Wakeups | The rest: TCP, `splice` and the runtime, none above 1.4% |
|---|---|---|---|---|---|---|
| Gateway | 18 in, 15 out | 15 AES-GCM, 5 AEGIS | 10 | | 4 | 33 |
| Node | 23 | 9 | 8 | 5 | 4 | 51 |

One read is about 3,300 loopback packets, 1,900 system calls and 150 wakeups, counted on a Zen 5.

| Candidate | Why it was not built |
|---|---|
| Responses by `vmsplice` | Nothing says when a local client, or a proxy that splices, has stopped referencing a page. Reusing it early would send another object's plaintext |
| `MSG_ZEROCOPY` | The kernel copies on loopback. It remains the right design for a network card, where plain HTTP is rare |
| No CRC for cached blocks | 3%. An erasure or a stale page could then send another segment's bytes |
| One `splice` for three messages | 1.5% by estimate, which is below the noise |

## The table again, without `SCHED_IDLE`

Commit 19cd2a64 has the same read path, and repair at nice 15. Three runs with steal 0.2, 1.0 and 0.1 gave 81; 143, 89; 135 and 86; 126 ms, at 0.95, 0.68 and 0.72 GB/s restored. Of their 1,455 reads:

| State of the connection's task, ms | Typical | Slowest 1% |
|---|---|---|
| On a CPU | 60.2 | 67.7 |
| Within a poll, but preempted | 16.0 | 62.2 |
| Waiting for the catalog or for nodes | 3.0 | 6.6 |
| Waiting for the client to read | 3.3 | 6.7 |
| Woken, and not yet polled | 0.8 | 1.7 |
| Total | 83.3 | 144.9 |

| Closed loop, CPU-s per GB | Runs |
|---|---|
| Unchanged | 2.09, 2.20, 2.24 |
| HTTP writes of one stripe | 2.06, 2.20, 2.27 |
| Data messages of two blocks, not four | 2.05, 2.20, 2.13 |

Smaller messages made the gateway 4 to 7% cheaper in each pair, and the nodes 4 to 5% dearer. The totals overlap and the load was not tried, so they were not kept. They are the next thing to measure.

## A failure during the rebuild

The fault comes 1 s after the rebuild's start, and each run has the 340 reads of the next 4 s. No request failed. The first figure of a cell is from the second series, the others from 19cd2a64.

| Fault | Read p99, ms | Upload p99, ms | Cores of the nodes' read threads, 4.2 without a fault |
|---|---|---|---|
| A node is paused | 147; 127, 126, 144 | 443 to 648 | 5.4, 5.9, 6.1 |
| **A node is killed** | **213; 186, 230, 238** | 1,108 to 1,309 | **6.9, 7.4, 7.4** |
| A catalog follower is paused | 123; 140, 122, 139 | 418 to 458 | 4.2 to 4.5 |
| A catalog follower is killed | 124; 125, 129, 141 | 426 to 512 | 4.2 to 4.6 |

**A killed node misses the goal of 200 ms, and not through its reads:** the slowest 1% wait 13 ms for nodes, and are preempted for 134. Half of the groups then have four projections,
and [urgent batches run at the priority of reads](repair-scheduling.md), four per target. That is the likely use of the three further cores, which background repair loses. A pause is probably noticed later, and so has fewer such batches in these 4 s.
Lowering `MAX_READ_BATCH_COUNT`, or running those batches on the upload threads, would trade the repair of segments without redundancy for latency. Neither was measured.

300 reads from 256 clients at once, 64 per gateway, got no 503 in one run: p50 1.0 s, the slowest 1.6 s.

## What stands in the way

- **The p99 of 100 ms** needs the tail's 60 to 70 ms of preemption to fall to about 15. No policy that was tried did that without moving the wait to the client.
- **2.03 CPU-s per GB** is 1 to 10% away, depending on the host. Half of the cost is passes over the data that the design needs, and the rest is spread over many kernel functions.
