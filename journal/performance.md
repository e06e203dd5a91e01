# The main job against its roofline

Current figures are in [docs/reference/performance.md](../docs/reference/performance.md). This page has the search. Unless
stated, objects are 60 MB on tmpfs, with 2 nodes per operator and 4 gateways, and a figure is one run.

| Machine | What it is | Its noise |
|---|---|---|
| Zen 5 | 32 vCPUs, AVX-512 | Shared with compilers. It returns free memory to its host after 2 s, so a first write to tmpfs costs up to 14 more CPU-s per GB |
| 12 cores | The same, confined to 12 reserved cores, at 3/8 of the load | Memory bandwidth and the host's threads are still shared |
| Zen 3 | 32 vCPUs, AVX2 with VAES, idle | The foreground load alone fills about 80% of it |

## Release 0.7: a check for regressions

Tickets, the catalog's lease and the planner's record of gaps were timed against 0.6.0 (`754f220`), in three alternating runs of release
builds without a warm-up. The machine was an idle Zen 3 (AMD EPYC, family 25, model 1) with 300 objects on a tmpfs with huge pages. Its vCPUs
waited 31 to 113 s per run for the host's. An independent open-loop S3 client sent 83 reads and 15 uploads a second for 30 s; throughput used 32
closed-loop clients. MinIO (conda-forge's build, 4+2, no TLS) ran after each run of `23ec3f8`, and none of its rebuilds stalled.

| | 0.6.0 | `23ec3f8` | MinIO |
|---|---|---|---|
| PUT, GB/s | 1.78, 2.85, 2.82 | 2.94, 2.72, 2.88 | 4.28, 4.30, 4.34 |
| CPU-s per GB written | 14.1, 8.43, 8.67 | 8.74, 8.63, 8.60 | 6.31, 6.27, 6.26 |
| GET, GB/s | 6.64, 7.00, 7.09 | 7.19, 6.96, 7.04 | |
| CPU-s per GB read | 3.76, 3.44, 3.45 | 3.43, 3.40, 3.41 | |
| Rebuild without load, GB/s | 1.77, 1.92, 1.95 | 1.92, 1.92, 1.90 | |
| CPU-s per restored GB | 13.9, 12.4, 12.3 | 12.5, 12.3, 12.5 | |
| Rebuild under load, GB/s | 0.132, 0.137, 0.143 | 0.138, 0.149, 0.147 | 0.552, 0.600, 0.614 |
| Read median during it, ms | 488, 301, 261 | 322, 256, 241 | 135, 125, 123 |
| Read p99 during it, ms | over 1% failed, 925, 596 | 650, 628, 539 | 251, 238, 229 |
| Upload p99, s | 24.4, 20.4, 15.2 | 21.4, 17.1, 15.9 | 0.40, 0.39, 0.36 |
| Failed requests | 180, 73, 18 | 105, 29, 19 | 0, 0, 0 |

Nothing regressed, and no gain is claimed: the ranges overlap, both versions improved from run to run, and 0.6.0 had the fresh machine's first run.
All six Coravel rebuilds outlasted the load, so their rates overstate the rate under load.

The manual's previous figures came from `coravel bench rebuild` with 4 KiB pages, and are not comparable: `36a1aec` restored 0.12, 0.14 and 0.12 GB/s
at a read p99 of 679, 803 and 655 ms, with 403, 227 and 323 failed requests. Release 0.5.0 gave 0.09, 0.15 and 0.11 GB/s; 3,291, 619 and 801 ms; and 537, 241 and 451.

## Release 0.3: tuning the new data path

Each variant ran once, in its own cluster, with 160 to 240 objects, huge pages and 4 to 6 s of load. The host
was about a quarter slower than on the day the targets were set: 82b8094 gave 0.70 GB/s under load at a p99 of
203 ms, where it had given 1.3 at 113. Equal settings varied by 10% in CPU time and by 20% in p99, so a smaller
difference below is not shown to be real.

### The false pacer

Two loaded rebuilds ran at 0.33 and 0.34 GB/s, the others at 0.6 to 0.7. In the slow ones three quarters of the
machine were idle after the load had ended, and repair used three cores. The first ended about 10 s after the
last read, which is when the disk's pacer expires. The pacer starts after two reads that slept for over 30 ms,
and on tmpfs a read can sleep in a page fault or on a page's lock. This cause is inferred: the pacer's metric
was not recorded in either run.

Ignoring requests with page faults (6d9b228) was a wrong guess: the second slow run had that change. A request
now has device time only if the kernel also counted blocks for it. On a file system that counts none, such as
FUSE, the scheduler therefore sees a fast device. Both slow runs had the per-thread buffer pools, and none of
the runs with shared pools fell below 0.45 GB/s.

### Kept

| Change, by itself | Measure | Before | After |
|---|---|---|---|
| One free list for buffers from 1 MiB, trimmed later (30 s when measured, now 20) | CPU-s per GB read | 2.34 | 2.24 |
| | Loaded rate, GB/s; read p99, ms | 0.34; 235 | 0.67; 129 |
| A node collects an upload on the thread that decrypts it. Reverted after the published runs: it put that work in the class of reads, which the test of the CPU classes refuses | The nodes' runtime threads, CPU-s per GB written | 2.2, 2.3, 2.4 | 1.6 to 1.9 |
| No read lease, now only while a gateway has under 24 open transfers | Read p50 under load, ms | 78, 83, 91 | 67, 64 |
| | p99 | 129, 150, 153 | 130, 119 |
| | CPU-s per GB with 32 readers, the reason to keep the lease there | 2.09 to 2.24 | 2.36, 2.48 |
| `dev up`: 2 threads per core and role, not 4 | GET with 32 readers, GB/s | 8.1 to 9.7 | 11.1 |

The upload change's figures come from different series; within one series it was 2.0 against 2.2 to 2.4.

### Rejected

| Change | Result |
|---|---|
| 1 thread per core and role | GET 11.9 to 13.9 GB/s, but a loaded p99 of 129 to 189 ms against 122 to 153 |
| 32 batches in flight, with 2 to 4 times the buffers | Idle 2.38 against 2.76 GB/s; loaded 0.58 at 216 ms |
| 24 background threads per node | Idle 2.16 GB/s |
| Nice 19 in place of `SCHED_IDLE` | Idle 2.22 GB/s; loaded 0.58 at 183 ms |
| Repair threads at normal priority, with 1 MB of unsent bytes per socket | Loaded 0.85 GB/s, at 263 ms |
| Polling sockets after every 2 tasks, not 61 | No change |
| Repair requests of 5 MiB; upload requests of 1 MiB | No change under load |
| Disk reads of at most 0.5 MB | p99 96 against 122 ms, but 9.9 against 8.1 CPU-s per restored GB |
| Disk reads of at most 1.1 MB, without the lease | p50 55 and p99 106 against 67 and 130 ms. It quadruples the requests, which a disk with an IOPS limit cannot afford |

Not tried: another allocator (all of libc, with its copies, is 4% of a rebuild), link-time optimization (no gain
on the earlier path), and `grow_receive_buffer` by itself. The lease's effect on restore was within the noise
(9.6 CPU-s per GB without it, 9.1 to 9.5 with it).

### Why the loaded rate stays far from 5 times MinIO's

[performance-0.3.md](performance-0.3.md#the-limit) has the shares. No setting moved the rate out of 0.58 to 0.70 GB/s
except taking CPU time from reads. Three things fix it:

- The load itself takes over half of the machine.
- The VM returns free memory to its host after 2 s, so the first write to a tmpfs page faults in the host. The
  nodes' disk threads spend 0.4 to 0.5 CPU-s per stored GB on pages that were freed a moment ago, and 2 to 4 on
  the others. A disk has no such cost. I guessed that the buffer pools were most of `post_alloc_hook`; they were
  the smaller part.
- The kernel leaves 8 to 14% of each CPU idle with about 100 runnable threads. More chains did not lower that.
  Without `SCHED_IDLE` it is 5%.

### The loss against 82b8094

The short runs showed the two at the same loaded rate. The full runs did not: 0.45 to 0.84 GB/s against 1.02 to 1.09,
with a lower read p99 and a higher upload p99. I had run the old binary only once while tuning, and so saw this too late.

Two causes are likely, and neither was isolated. A node now writes a whole projection at once, which takes new huge
pages, and those are the pages that the VM has returned; with memory kept resident the rate rose from about 0.5 to 0.9.
And each disk request now passes through a thread, where 82b8094 read and wrote tmpfs on the calling thread. That
shortcut existed only on tmpfs, so this comparison says little about disks.

### The next design

1. Masks between adjacent parties in place of GCM on repair links. GCM is 15% of a restore, and the earlier
   experiment gained 8 to 11%. It needs a feature level and a privacy review.
2. Submit disk reads from the consumer's thread with io_uring, in 1 MiB parts of one sequential run. Today one
   thread reads a whole projection and another checks it, so the CRC pass misses the cache, and the first byte waits
   for the last. Choose the part size from the device's measured time, so that a slow disk keeps one request.
3. Measure on NVMe drives. On tmpfs, the copy that DMA would do is 9% of a restore, and the page faults above
   take 13% of the machine.

## Release 0.2

### Where the time goes

A rebuild without load on 12 cores, as shares of 7 to 8 CPU-s per restored GB: kernel networking 23%,
AES-GCM 15%, the user-space remainder 12%, masks 10%, the tmpfs write 9%, the page LRU lock 8%, `pread` 7%,
the codec 3%, BLAKE3 3% and CRC 2%. The design's floor of 4.5 has four links and the kernels, and omits four
page-cache reads and a page-cache write, about 2.3 here. So one core runs within 15% of the corrected floor.

On all 32 cores the same work costs 9 to 11, and the LRU lock is 30% of it: tmpfs has 4 KiB pages, the first
read of a page activates it, and all nodes share one lock. Separate machines do not share it.

### Kept

| Change | Machine | Before | After |
|---|---|---|---|
| The S3 listener gets the internal socket options (Reno on loopback, `TCP_NOTSENT_LOWAT`) | 12 cores: CPU-s per GB read | 1.94 | 1.55 to 1.60 |
| | Zen 3: p99 of reads alone, ms | 157 | 119 |
| Hedge delays grow up to 15 times with the debt | Overload: segment reads hedged | 146% | 10 to 18% |
| ring's AES-GCM where there is VAES and no AVX-512 | Zen 3: CPU-s per GB read, open loop | 3.20, 3.07 | 2.81, 2.59 |
| | per restored GB | 13.4, 12.8 | 13.1, 11.9 |
| | per GB written | 7.69, 7.65 | 7.88, 7.50 |
| `SCHED_IDLE` in place of nice 19 | 12 cores: read p50; p99 during a rebuild, ms | 63; 98 and 68; 125 | 48; 85 and 52; 120 |
| | rate, GB/s | 0.78, 0.76 | 0.71, 0.59 |
| | Zen 3: p99, ms | 516, 966 | 469, 403 |
| At most 9 MiB of background I/O at a disk | Cold disk, floor of 10 MB/s: slowest of 60 reads, ms | 389, 302, 496 | 250, 277, 209 |
| | the default floor | 313, 250, 303 | 384, 255, 365 |

ring encrypts only in place, so it pays a copy per record; writes gained nothing measurable. `SCHED_IDLE`
made the last attempts of a rebuild starve on a saturated host (10 MB/s against a floor of 20), until starved
attempts were restarted at foreground priority.

The disk budget shows no gain at the default floor, because there all 12 nodes share one device and the floor
decides the load. It is kept for its bound: without it a rebuild starts by queueing about 100 MB at each
helper, half a second of a spinning disk. No spinning disk was measured. My first cold-cache harness evicted
files while they were being read ahead, which multiplied the device's reads and gave a p99 of 2 to 4 s for
both versions.

### Tried and rejected

These were settings or temporary switches, unless a commit is named.

| Change | Result |
|---|---|
| `mmap` in place of `pread`, to save a copy and the page activation | Worse. 12 cores: 1.81 against 1.65 CPU-s per GB read, and 8.8 against 7.9 per restored GB. Mapping 4 KiB pages costs more than copying them, and an I/O error would be a SIGBUS |
| Thin link-time optimization | No change on Zen 3: 3.60 against 3.35 to 3.74 per GB read |
| `TCP_NOTSENT_LOWAT` of 1 MiB; a fixed 4 MiB receive buffer | No change |
| 16 repairs in flight, not 32; 2 background threads | No change on 12 cores |
| 8 repairs in flight | Zen 3: p99 246 against 643 ms at the same loaded rate, but 13% slower without load |
| Counting a loopback probe's round trip as read delay (commit b0cadca, since reverted) | Zen 3: p99 346 against 643 ms, at 0.16 against 0.23 GB/s, so still over the limit. Zen 5: 0.45 and 0.69 against 0.83 and 0.85 GB/s, at a p99 of 173 and 197 against 170 and 161 ms. I had landed it on the evidence of 12 cores, where it cost nothing |
| 64 repairs in flight | No faster |
| Segments of 8 MiB; a group per object | No change |
| Segments of 64 MiB | 8.3 to 8.6 against 7.0 to 7.6 CPU-s per restored GB, and 0.45 to 0.52 against 0.7 to 0.94 GB/s under load |
| A runtime per thread | 8.1 against 7.0 to 7.6 per restored GB |
| A 256 KiB read window, to stay in cache | Worse on Zen 3 |

Not built: `vmsplice` for sending, which would save about 9% of a read on loopback but needs to know when the
peer has consumed a page; huge tmpfs pages through `MADV_COLLAPSE`, which no disk would gain from; and a third
priority class that puts uploads behind reads.

### Wrong guesses

- That the final code had regressed, when reads cost 2.3 CPU-s per GB and had cost 1.9 ninety minutes earlier. The earlier
  binary cost 2.2 when it ran again. Only alternating runs on this host compare.
- That user-space copies and the codec were the gap. They are under 10% of every path.
- That the lowest CPU priority makes repair free. On Zen 3, background threads took 25% of the machine while
  the median read took over 300 ms: they share cores and memory bandwidth with the foreground, whatever their priority.
- That a run on a fresh machine is representative. The first one on Zen 5 wrote at 1.6 GB/s for 19.6 CPU-s per GB
  and had a loaded p99 of **3.5 s**, because every new page was a fault in the host. The next gave 5.0 GB/s and 102 ms.

### Results that the manual omits

- The rebuild without load is no faster than the baseline's. Every gain that was kept is on the read path or in
  how repair yields.
- A first run of the codec comparison, beside compilers and not pinned, gave ISA-L 37.2 and 48.1 GB/s and, a minute
  later, Mojette 35.5 and 49.6. The pinned, alternating runs give a ratio of 2, and the host changes both by half.
- On 12 cores, 0.3 MB PUTs ran at 2.1 times MinIO's rate, against 1.6 on 32, where 32 clients leave a third of
  the machine idle.

### The final code against the baseline on Zen 3

200 objects, 18 s of load, three alternating runs. The VM waited 112 to 441 s per run for its host's CPUs, so
the offered 5 GB/s of reads were close to its whole capacity, and only the CPU time is comparable with other runs.

| | Baseline | 05cf3cd |
|---|---|---|
| CPU-s per GB read | 3.75, 3.57, 3.75 | 3.06, 3.06, 3.02 |
| CPU-s per GB written | 14.7, 7.74, 9.18 | 8.28, 7.57, 7.81 |
| Rebuild without load, GB/s | 1.16, 1.37, 1.47 | 1.11, 1.16, 1.56 |
| Rebuild under load, GB/s | 0.12, 0.16, 0.13 | 0.13, 0.18, 0.15 |
| Read p99 during it, s | 161 requests failed; 4.3; 14.8 | 18.4, 1.6, 1.1 |
