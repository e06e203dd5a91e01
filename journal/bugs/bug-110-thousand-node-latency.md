# Bug 110: reads are slow during a rebuild with 996 nodes on one machine

**Found by** a model tester: the read p99 was 446 ms in `coravel bench rebuild`, and 1.9 s in
`thousand_nodes_rebuild_an_operator_and_restart`, against 13 ms when healthy. No request failed.

**Measurements.** `coravel bench rebuild --dir /dev/shm --data-size 1GB --nodes-per-operator 166 --rounds 1`, one run each on
12 cores of a busy 32-core virtual machine:

| Build | `--read-rate` | Rebuild, s | Read p50, ms | Read p99, ms | Failed requests |
|---|---|---|---|---|---|
| 825fc3f with timing logs | 20 | 19.8 | 4,357 | Over 1% failed | 39 |
| 825fc3f with the fix of bug 109 | 7.5 | 6.7 | 565 | 2,290 | 0 |
| The same, with `perf` on 24 nodes | 7.5 | 8.3 | 381 | 2,171 | 0 |

In the second run, reads took 43 to 174 ms before the loss. Those that started 0.7 to 1.9 s after it took up to 2.3 s, and
after 6.4 s they took at most 130 ms again.

**Cause.** The nodes' and the catalog's foreground threads saturate the CPUs. They carry control traffic, including the
updates of the cluster map, and have the priority of reads. By `/proc/PID/task/TID/schedstat`, in the four seconds around the
second run's slowest reads:

| Threads | Cores used, of 12 | Mean number waiting for a CPU |
|---|---|---|
| Nodes, foreground | 6.2 | 105 |
| Nodes, background | 0.9 | 226 |
| Gateways, foreground | 0.7 | 5.1 |
| Catalog, foreground | 0.5 | 8.3 |
| Idle | 0.2 | |

A gateway's read threads thus waited seven times as long as they ran. Background threads yielded as intended. The nodes'
foreground threads also used 7 to 9 cores before any read, while the new operator's nodes joined. In the first run's logs,
slow stripes waited for many different live nodes, for varying times that match no timeout. Locks within nodes were not sampled.

From the preload to the end of the third run, foreground threads had 88% of the sampled nodes' CPU time. The largest symbol
was `Vec::from_iter`, with 20%; its caller was not identified.

**Open.** No fix was attempted. A node's share is under 1% of a core, which matters only where hundreds share a host. Control
traffic in a lower CPU class would delay cluster maps on busy nodes.

**Expected failure:** `tests/bugs/test_rebuild_latency.py`, case `thousand_nodes`.
