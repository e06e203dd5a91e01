# Repair keeps a lower CPU weight than uploads

**Problem.** Two results argued for running background threads at nice 10, like uploads, instead of 15.

- Short intervals on a busy host gave 0.82 against 0.71 GB/s [under the load](where-the-time-goes-one-machine.md#what-each-change-gains).
- The long test `rebuild_finishes_while_background_threads_are_starved` fails. It confines a cluster to two cores with eight busy threads, and needs 3.5 MB/s.

**Measurement.** Commit 39b489d6 has nice 10. The runs alternated on 32 vCPUs of an AMD EPYC, with [the published method](../docs/reference/performance.md#method) and at most 6 s of steal time each. No request failed.

| | Nice 15 | Nice 10 | MinIO |
|---|---|---|---|
| Rebuild under load, GB/s | 1.23, 1.04, 0.81 | 1.12, 1.18, 0.79 | 0.59, 0.60, 0.59 |
| Read p50, ms | 71, 77, 85 | 81, 79, 94 | 134, 130, 129 |
| Read p99, ms | 104, 112, 150 | 138, 133, 150 | 358, 305, 283 |
| Upload p99, ms | 336, 387, 448 | 428, 405, 621 | 392, 344, 354 |
| Rebuild without load, GB/s | 3.93, 3.71, 3.51 | 3.87, 3.79, 3.49 | 1.21, 0.33, 1.29 |
| The long test's first half, MB/s (one run each, on a Zen 5) | 3.2: fails | 10.7: passes | |

Both builds were slower in the third pair, without steal time. The cause is unknown.

**Decision.** Nice 15 stays. The guess of a gain was wrong: the rates overlap, and nice 10 lengthens the read median and the upload p99 in every pair.

The long test's cause is the weight, because three times the weight gave three times the rate. The test is unchanged and still fails.
A fixed weight cannot both yield on a shared machine and guarantee a rate on a full one. That needs a weight that rises when a rebuild is behind its deadline,
and an unprivileged thread cannot raise its own. The next design moves late batches to the upload threads, as urgent ones already move to the read threads.

That design has since been built: [the required rate](repair-deadline.md).
