# What separates 0.8.0 from twice MinIO's loaded rebuild

**Problem.** Repair gets the CPU time that reads and uploads leave. On 32 Zen 3 vCPUs they take 22 cores (5 GB/s at 3.1 CPU-s per GB, and 0.9 GB/s at 7.3),
and the client takes most of the rest. The goal of 1.14 GB/s needs 12 cores at today's cost, so no scheduling change reaches it.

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

| Next design | Evidence |
|---|---|
| Serve cached file pages on the sending thread, on every file system, and keep large disk requests for misses | The table: up to 0.6 per GB read and 1.3 per GB restored. Built since: [page-cache.md](page-cache.md) |
| Run repair above its minimum rate in `SCHED_IDLE` | [reads.md](reads.md): a read p99 of 80 ms against 156. Not built |
| Tune the target ratio of the batch limit on 32 cores | Not measured |
