# What separates 0.10.0 from its speed goals

**Problem.** On 32 Zen 3 vCPUs, commit a7e351bf of release 0.10.0 meets four of its nine goals for one machine ([all runs](figures-0.10.md#against-release-060)). This entry has the distance to the others,
the obstacles and the next designs. The analyses of [0.9.0](figures-0.9.md#the-cpu-budget-of-090) and [0.8.0](figures-0.9.md#the-analysis-of-080-which-led-to-the-page-cache) are with their figures.

## The distance

Medians of three runs. A goal that is a ratio uses MinIO's median on the same VM.

| Goal | Needed | Measured | Missing, by calculation |
|---|---|---|---|
| Loaded rebuild, twice MinIO | 1.21 GB/s | 1.10 | **0.11 GB/s**, or 0.7 cores at 6.3 CPU-s per GB |
| Read p99 during it | 100 ms | 110 | **10 ms**. The p50 is 75 ms |
| CPU-s per GB read, 0.9 times MinIO | 1.96 | 1.99 | **1%**, which is less than the runs' spread |
| CPU-s per GB written, 0.9 times | 5.47 | 5.67 | **4%** |
| 0.3 MB PUT, twice MinIO | 5,408 a second | 3,916 | **1,492 a second**, or 1.5 of the 5.5 ms of CPU time per PUT |
| Upload p99 under the load | 1 s | 377 ms | Met |
| Rebuild without load, 2.5 times MinIO | 3.13 GB/s | 3.68 | Met |
| CPU-s per GB restored, 0.9 times | 6.56 | 6.32 | Met |
| 0.3 MB GET, twice MinIO | 8,082 a second | 10,600 | Met |

The third loaded rebuild reached 1.22 GB/s, but MinIO was faster then too: the three pairs have ratios of 1.05, 1.83 and 1.72. The first pair ran on a busy host.

**These runs include [0.6.0](figures-0.10.md) but not 0.9.0, so they show no gain over 0.9.0.** Its published figures are from another VM. Alternating runs during the development showed three gains:
[the rebuild without load](where-the-time-goes-one-machine.md#what-each-change-gains) from 2.7 to 3.3 GB/s, and less CPU time per upload, by [12% at 0.3 MB](where-an-upload-spends-its-time.md#changes) and [4% at 60 MB](upload-cost.md).
No change that was kept raised the loaded rate or lowered the read p99 measurably, nor did [a higher CPU weight for repair](repair-weight.md).

## What stands in the way

These measurements are from the release's development, mostly on a busy host. Under the load, reads take about 10 cores, uploads 5, the client 4, the catalog 1 and repair 4 to 7.

| Goal | Obstacle | Measurement |
|---|---|---|
| [Loaded rebuild](where-the-time-goes-one-machine.md) | The kernel leaves vCPUs idle beside full run queues | 5.8 vCPUs are idle while 46 threads wait on others, and none is idle for lack of work. Every variant of batches, windows, threads and policy left 5.2 to 5.9 idle. Pinning halved the rate |
| | Repair gets only what the load and the host leave | Each further core in the gateways costs it 0.23 GB/s, and each core of steal time 0.13 |
| | Its own cost is near that of its passes | Its threads take 5.4 to 6.0 CPU-s per GB, and the protocol's passes over memory and ciphers are counted at 5.5 with the disk's write |
| [Read p99](where-a-read-spends-its-time.md) | One gateway thread serves a read, and is preempted | A read is on a CPU for about 60 ms. A typical one is preempted for 16 ms, and the slowest 1% for 62. Another vCPU was idle during 99% of the preemptions' time. A second thread cost a fifth more CPU time, and no scheduling policy reached the goal |
| [CPU per GB read](where-a-read-spends-its-time.md#cpu-time) | Copies and ciphers | Half of the cost is passes that the design needs. The rest is spread over many kernel functions |
| [CPU per GB written](upload-cost.md) | MD5, and copies to cold memory | MD5 costs 0.4 CPU-s per GB in a closed loop, and 1.0 to 1.5 when few uploads overlap. The gateway's socket calls cost about 1.0, by calculation |
| [0.3 MB PUT](where-an-upload-spends-its-time.md) | CPU time, spread over twelve processes | The servers use 20 to 23 cores in every variant. In a profile, a PUT takes 1.4 ms for its bytes, 0.9 for wakeups, 0.6 for the runtime and the allocator, and 2.9 in functions of at most 0.06 each |

[A later entry](idle-cores.md) traces the idle vCPUs, and tries several of the designs below. No physical machine was measured. Separate machines have [other obstacles](where-the-time-goes.md#what-stands-in-the-way).

## Next designs

| Goal | Design | Evidence |
|---|---|---|
| Loaded rebuild, read p99 | Measure on a physical machine with a stock kernel | It would show whether the idle vCPUs are a property of this guest. They exceed the missing cores eight times |
| Loaded rebuild | Windows of a whole batch | 8 to 10% less CPU time per restored GB, and 0.78 against 0.71 GB/s with 8 batches. A helper needs a larger memory budget, or one that lends unused read-ahead to windows |
| Read p99 | Fewer urgent batches at the priority of reads | Not measured. A killed node raises the p99 to [186 to 238 ms](where-a-read-spends-its-time.md#a-failure-during-the-rebuild), and these batches are the likely cause |
| CPU per GB read | Data messages of two blocks | The gateway is 4 to 7% cheaper and the nodes 4 to 5% dearer. The totals overlap, and the load was not tried |
| | Send HTTP responses without a copy | 15% of the gateway's samples. An HTTP client sends no receipt that frees the buffer, and `MSG_ZEROCOPY` copies on loopback ([zero-copy-sends.md](zero-copy-sends.md)) |
| | Large folios for cached ranges, on disks | Loads and hits four to five times cheaper on ext4. No method yet loads an exact range ([page-cache.md](page-cache.md)) |
| CPU per GB written | Interleave two scalar MD5 streams | It helps where few uploads overlap, and needs an MD5 of the project's own ([upload-cost.md](upload-cost.md)) |
| | Keep no plaintext for another attempt | That copy cost 0.54 CPU-s per GB before non-temporal stores saved 0.27. A reset would fail every running upload |
| | Write each batch while it is cached | Under 1 CPU-s per GB on tmpfs, by estimate, and worse on a disk |
| 0.3 MB PUT | Several PUTs per node request and log append; one thread for Raft's tasks; one process for a machine's disks | Not built. One thread for a node's small uploads saved 10 of 48 context switches and a tenth of the CPU time |
