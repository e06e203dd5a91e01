# Bug 31: reads that filled the CPUs stopped repair, scrubs and snapshots

**Found by** model testers; the README admitted part of it. Bug 113 is the test that had been weakened for it.

**Cause.** Background threads ran under `SCHED_IDLE`, with weight 3 against a read thread's 1,024. They also hold groups'
locks, and must run for their process to exit.

**Fix.** They run under `SCHED_BATCH` at nice 15 (weight 36), which also implies the lowest best-effort I/O priority, so
the explicit `ioprio_set` is gone. Background writes run on the disk's upload threads, as syncs did. be71e9e used nice 19,
which has less than half of that weight.

| Script | 48e8120, by its note | After, on a heavily loaded machine |
|---|---|---|
| `known/read_load_starves_repair` | 0 of 120 MB in 15 s | 42 MB |
| `known/read_load_starves_scrub` | Not within 60 s | 12.5 s |
| `known/read_load_starves_catalog_snapshot` | Not within 20 s | 12.7 s |
| `known/idle_threads_delay_process_exit` | 16 to 24 s | 1.5 to 2.5 s |
| `store/compaction_priority_inversion` | Slowest PUT 18 to 29 s, and 503s | 0.2 s, no 503 |

**Tests.** `movable_task_and_its_children_run_in_the_class_that_it_selects` and `background_writes_run_in_the_upload_class`
check the policies. `rebuild_finishes_while_background_threads_are_starved` is back in the long form, with its former size
and timeout (bug 113).

**Cost.** `coravel bench rebuild --dir /dev/shm --data-size 24000000000 --gateways 4 --read-rate 83.3 --write-rate 15
--rounds 1`, three alternating runs on an otherwise idle 32-core AMD EPYC virtual machine, which this load saturates:

| | Rebuild, MB/s | Read p50, ms | Read p99, ms | Failed requests | Wait for the host's CPUs, s |
|---|---|---|---|---|---|
| Before (5228202) | 130, 95, 90 | 189, 234, 212 | 417, 531, 419 | 21, 273, 848 | 3, 10, 11 |
| After (4e00e1e) | 187, 118, 153 | 227, 267, 241 | 491, 881, 497 | 53, 319, 192 | 4, 134, 32 |

The median p99 rose by 19%, and the median rate by 60%. Both miss 200 ms and fail requests on this machine (bug 109).

**Limit.** A weight is a share, not a rate. The long test failed once, at 2.8 MB/s, when it ran at the same time as its
sibling (16 busy threads on two cores in place of 8) on a machine with a load average near 100. `scripts/test-long` runs them
one at a time.

With all other fixes merged, `known/read_load_starves_repair` restored 71, 62 and 60 MB. It failed in a fourth run, with 8 MB,
beside six other scripts and the whole test suite. Saturated disks are [bug 303](bug-303-saturated-disks-stop-repair.md).
