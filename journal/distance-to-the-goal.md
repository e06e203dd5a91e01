# What separates 0.9.0 from twice MinIO's loaded rebuild

**Problem.** Repair gets the CPU time that reads and uploads leave. On 32 Zen 3 vCPUs it restores 0.97 GB/s, and the goal is 1.16
([method and all runs](../docs/performance.md)). The read p99 is 128 ms against a goal of 100.

## The CPU budget

Cores during the loaded rebuild, user plus system, in three alternating runs on tmpfs. Only each run's eight largest classes were recorded.

| Thread class | 0.9.0 | 0.8.0 |
|---|---|---|
| Repair: nodes' background threads | 6.0, 4.9, 6.7 | 1.8, 1.7, 2.3 |
| Reads: gateways' foreground threads | 6.0, 6.4, 6.1 | 7.7, 7.7, 7.8 |
| Reads: nodes' foreground threads | 4.0, 4.2, 4.0 | 5.4, 5.4, 5.4 |
| Reads: nodes' disk threads | under 0.8 | 1.5, 1.6, 1.6 |
| Uploads: gateways | 2.5, 2.6, 2.7 | 3.2, 3.3, 3.0 |
| Uploads: MD5 | 1.2, 1.2, 1.2 | 0.9, 0.8, 0.9 |
| Uploads: nodes | 1.2, 1.2, 1.3 | 1.4, 1.4, 1.3 |
| Writes: nodes' disk threads | 0.6, 0.6, 0.7 | under 0.9 |
| Catalog | 0.9, 0.9, 0.9 | 0.9, 0.9, 0.9 |
| The client and everything else, by subtraction | 4.2, 4.6, 4.0 | 5.5, 5.5, 5.2 |
| Idle | 5.3, 5.4, 4.3 | 3.7, 3.8, 3.5 |
| Restored, GB/s | 0.97, 0.74, 1.03 | 0.24, 0.21, 0.29 |
| The vCPUs' wait for the host in the whole run, s (0.9.0's includes MinIO's run) | 36, 32, 5 | 15, 25, 5 |

Reads fell from 14.6 cores to about 10, and repair took the difference. A restored GB also fell from 9.9 CPU-s to 6.4.
Much of both is the [page cache](page-cache.md), which on tmpfs serves every read. A cold rebuild on disks uses direct I/O.

## The distance

| Goal | Missing, by calculation from the medians |
|---|---|
| Loaded rebuild | 0.19 GB/s, which is 1.2 cores at today's cost |
| Read p99 | 28 ms. The median is already 83 ms |
| CPU per GB read; written | 0.11 of 2.14; 0.42 of 6.26 |
| Rebuild without load | 0.01 GB/s, with 11 cores idle |
| 0.3 MB PUT | 1,740 a second on top of 3,745, with 9 cores idle at 32 clients |

In 0.8.0 the goal needed 12 cores, which no scheduling could find. Now the idle cores exceed the missing ones. Why repair leaves them idle was not measured,
and using them may lengthen reads, because repair's memory traffic [slows them under any policy](idle-repair.md).

## Next designs

| Design | Evidence |
|---|---|
| Send HTTP responses without a copy | 0.4 of the gateway's cost per GB read, its largest remaining item. An HTTP client sends no receipt that frees the buffer ([zero-copy-sends.md](zero-copy-sends.md)) |
| Let a repair stream read its own socket | The driver does half of the reading, into cold buffers. The first attempt lost rate and was reverted, with an unverified cause ([repair-data-path.md](repair-data-path.md#who-reads-a-links-socket)) |
| Tune the batch count, and time `SCHED_IDLE` again | Its own gain is not shown, and its last runs included that reverted change ([idle-repair.md](idle-repair.md)) |
| Large folios for cached ranges | Loads and hits four to five times cheaper on ext4. No method yet loads an exact range ([page-cache.md](page-cache.md)) |
| Interleave two scalar MD5 streams | MD5 costs 0.4 CPU-s per GB in a closed loop and over 1 under the load, where few uploads overlap. It needs an MD5 of the project's own ([upload-cost.md](upload-cost.md)) |
| Keep no plaintext for another attempt | About 0.5 CPU-s per GB written, but a reset would fail every running upload (the same entry) |
| Write each batch while it is cached | Under 1 CPU-s per GB on tmpfs, by estimate, and worse on a disk (the same entry) |

## The analysis of 0.8.0, which led to the page cache

CPU-s per GB by thread class, user + system, medians of three alternating closed-loop runs on tmpfs. be71e9e restored 0.6 GB/s under load.

| | be71e9e | ebb8422a |
|---|---|---|
| Read: gateway | 0.55 + 0.82 | 0.60 + 0.93 |
| Read: node's runtime threads | 0.32 + 0.75 | 0.47 + 0.63 |
| Read: node's disk threads | none | 0.01 + 0.32 |
| Restore: repair threads | 3.76 + 3.90 | 3.78 + 3.90 |
| Restore: disk threads | 0.28 | 1.54 |
| Write: gateway's upload threads | 2.29 + 1.44 | 2.07 + 1.65 |
| Write: node's upload threads | 1.10 + 0.67 | 0.70 + 0.70 |

Most of the gap is in the disk threads. be71e9e copies small pieces from tmpfs on the thread that sends them, while this code fills a 4 MiB buffer
that is cold when another thread reads it. That branch never runs on a disk, so it was not ported. Cheaper ciphers and checksums changed little,
and 17 combinations of window, read and socket sizes gained nothing beyond the noise of 5%. That memory traffic is the limit remains a hypothesis.

## The figures published with 0.8.0

Three alternating runs without a warm-up, on an idle VM with 32 vCPUs of an AMD EPYC (Zen 3), with 300 objects of 60 MB on a tmpfs
with huge pages. The layout and the load are those of [the method](performance-0.3.md#method), from an independent open-loop S3 client, without the gateway cache.
The load [saturates such a machine](performance-0.3.md#zen-3). The first rebuild of 0.6.0 outlasted its 30 s, so that rate is overstated.

| | Commit `ed00596` | Release 0.6.0 | MinIO, without TLS |
|---|---|---|---|
| Rebuild under load, GB/s | 0.19, 0.24, 0.22 | 0.15, 0.17, 0.17 | 0.57, 0.57, 0.56 |
| Read p99 during it, ms | 311, 220, 202 | 682, 646, 506 | 236, 334, 382 |
| Upload p99, s | 3.3, 2.2, 1.8 | 16, 15, 15 | 0.39, 0.40, 0.41 |
| Failed requests | 0, 0, 0 | 29, 9, 10 | 0, 0, 0 |
| Rebuild without load, GB/s | 2.26, 2.40, 2.29 | 1.99, 1.99, 1.98 | 1.25, 1.26, 1.27 |
| CPU-s per GB restored; read; written, medians | 10.5; 3.11; 7.3 | 12.6; 3.51; 8.9 | 7.4; 2.23; 6.4 |
