# The cost of an upload

## MD5 lanes for two or three uploads

**Problem.** MD5 is the largest pass of an upload: 15% of the samples of all processes at 3.75 uploads of 60 MB a second on one gateway.
The pool used vector lanes from four streams, and a gateway at the design load rarely has that many.

One Zen 5 core, 128 KiB per stream, best of 30, GB/s per stream:

| Streams passed to `md5-many` | 1 | 2 | 3 | 4 | 8 | 16 |
|---|---|---|---|---|---|---|
| AVX-512 | 0.81 | 0.40 | 0.23 | 0.23 | 0.32 | 0.36 |
| AVX2 | 0.81 | 0.41 | 0.23 | 0.23 | 0.32 | 0.31 |

Two streams therefore lose in lanes on a Zen 5, whose vector additions take two cycles. A Zen 3 takes one, so no fixed threshold suits both.

| Option | Result |
|---|---|
| Lanes from two streams on every CPU | 0.64 GB/s per core on a Zen 5, against 0.81 |
| Interleave two scalar streams | Not built: `md5-many` does not offer it for partial input, so the project would maintain its own MD5 |
| **Measure both speeds at the start, and pad to 8 or 16 lanes** | Chosen |

Gateway CPU-s per GB, 60 MB uploads with Poisson arrivals, tmpfs, alternating runs:

| | Before | After |
|---|---|---|
| 32 Zen 3 vCPUs, 4 gateways, 15 uploads a second | 4.29, 3.97, 4.22 | 4.09, 4.08, 4.10 |
| The same, 25 a second | 4.40, 4.22, 4.14 | 4.08, 4.03, 4.09 |
| 8 Zen 5 vCPUs, 1 gateway, 10 a second | 2.78, 2.98 | 2.94, 2.92 |

**The wrong guess** was a gain of 13%. It is 3% at 25 uploads a second, and within the noise at the design load, where an upload takes
150 ms and a gateway has 0.6 of them in flight. The rate of a loaded rebuild did not change.

## Handovers and cold memory

**Problem.** An upload cost 7.3 CPU-s per GB, and its p99 was 2.2 s under the full load. The guess was that its batches overflow the L2 cache. On a busy Zen 3, however, a pass over
data in any cache is nearly free, a write to cold memory costs 0.5 CPU-s per GB, and each wakeup of another thread waits in a run queue.

| Pass per uploaded byte | Bytes | Memory |
|---|---|---|
| Gateway: socket read | 1 | Cold source |
| Copy to the plaintext that is kept for another attempt | 1 | **Cold destination** |
| MD5, on another thread | 1 | Bound by its own latency |
| Sealing, with a copy where `ring` is used; Mojette; BLAKE3; link cipher | 1; 1.5; 1.5; 1.5 | Cached |
| Socket write: page allocation, zeroing, copy and the loopback's receive path | 1.5 | Cold. With the read, 1.0 of the gateway's system time of 1.65, calculated from microbenchmarks |
| Node: socket read; link cipher; checksum | 1.5 each | Cold source; cached; cached |
| Copy to the record | 1.5 | **Cold destination** |
| Write to the file | 1.5 | Cold. Direct I/O on a disk has no such copy |

32 Zen 3 vCPUs, tmpfs, 12 nodes, 4 gateways, 60 MB objects, three alternating runs of one build with switches. The closed loop is 130 uploads by 32 clients on a new cluster. The load is 6 s of 83 reads
and 15 uploads a second during a rebuild, so its p99 is the slowest of about 90 uploads, and its cost is that of the upload, MD5 and upload disk threads. The last four rows each add to the second.

| | Closed loop, CPU-s per GB | Under load, CPU-s per GB | Upload p99 under load, ms |
|---|---|---|---|
| MD5 holds the HTTP layer's buffers, up to 1 MiB | 8.11, 7.60, 7.46 | 7.53, 7.31, 7.15 | 2,436, 1,661, 1,132 |
| **MD5 shares the kept stripes, up to 8 MiB, and wakes the upload at half of that** | 7.90, 7.68, 7.38 | 7.25, 6.99, 7.03 | 1,073, 934, 982 |
| **Non-temporal stores into the node's record** | 7.38, 7.17, 7.22 | 6.95, 6.77, 6.81 | 982, 1,120, 1,104 |
| 16 MiB, and 20 ms of waiting for more lanes | 7.78, 7.50, 7.78 | 7.15, 6.98, 7.19 | 1,178, 1,173, 1,131 |
| Batches sealed in place, and a backlog of 8 batches | 7.57, 7.30, 7.96 | 7.14, 6.98, 6.90 | 1,141, 1,044, 817 |
| Reads of 256 KiB, and no yield after a batch | 7.66, 7.43, 7.30 | 7.09, 7.04, 7.10 | 1,217, 1,044, 981 |

The shared stripes shorten the tail, and their effect on the cost is within the noise. The first row always ran first, which may have added to its tail. The non-temporal stores take the nodes' user time
under load from 0.87 to 0.72. The last three rows show no gain. Of those, only the sealing in place was kept, because it needs one buffer less. MD5 costs 0.4 with eight streams per gateway, and 1.0 under
the load, where few uploads overlap.

| Not built | Why |
|---|---|
| Keep no plaintext, and always finish on four nodes | Saves about 0.5, but a reset of the gateway's connections would fail every running upload |
| Write each batch to the file while it is cached | Saves under 1 on tmpfs, by estimate, but needs small writes on a disk. A slow upload would hold its group's tail |
| Smaller batches | Each message costs a wakeup on both ends ([writes.md](writes.md#data-message-size)) |

## The retained plaintext, and the socket's runtime

**Problem.** In a closed loop, the copy to the retained stripes took 0.54 CPU-s per GB, while a node's non-temporal copy took 0.10. A gateway's read threads also woke
200 to 400 times per upload of 60 MB, because the client's socket stayed registered with their runtime.

CPU-s per GB, 60 MB objects, 32 Zen 3 vCPUs, tmpfs. The closed loop is 300 uploads by 32 clients, in three alternating runs. The open loop is 15 uploads a second for 6 s, in **one run**.

| | Closed loop | Open loop |
|---|---|---|
| Release 0.9.0 | 5.86, 5.98, 6.01 | 5.76 |
| The registration follows the task, with [the other changes](where-an-upload-spends-its-time.md) | 6.06, 6.03, 5.95 | 5.34 |
| **That, and non-temporal stores into the stripes** | 5.74, 5.79, 5.75 | 5.45 |
| That, and one upload thread per node | 5.86, 5.78, 5.65 | 5.29 |

The stores gain 0.27 where 32 uploads compete for the caches, and may cost 0.1 where few do. The registration halves the gateway's context switches, and shows a gain only in the open loop.
This machine was faster than the one on which release 0.9.0 took 6.26, so the gain of 4% alone does not reach 0.9 times MinIO.
Removing the registration during a fast upload gained nothing more, and was not kept. MD5 still takes 1.5 in the open loop.
