# A thousand nodes on one machine

`thousand_nodes_rebuild_an_operator_and_restart` starts 996 nodes and stores 2,000 objects of 1 MB on
tmpfs. One gateway gets 83 reads and 17 writes a second on a fixed schedule; latency counts from the
scheduled time. The figures are from the one run that passed, on 20 cores that also ran a compiler, the
test of 20,000 repairs and the saturation test (load average 96 to 286).

| Measure | Result | Goal |
|---|---|---|
| Start to writable | 10.5 s | 60 s |
| Idle node | mean 0.12% of a core, at most 0.30%; at most 13 MB | 0.5%, 30 MB |
| Busiest catalog replica, idle and during the rebuild | 35% of a core | one core |
| Replacement to first restored byte | 0.76 s | 5 s |
| Replacement to last segment | 22.4 s | |
| Failed requests during the rebuild | 0 of 2,237 | 0 |
| Read p50 and p99, healthy | 12 ms, 39 ms | |
| Read p50 and p99, during the rebuild | 197 ms, 3.4 s | |
| Graceful stop and start of all nodes | redundant in 7.0 s; no election; 0 of 14,742 projections listed | no failover, no full listing |

A restart after SIGKILL was not measured.

## What failed

- One start lost a port to a cluster with another `TMPDIR`, which does not share port claims.
- One rebuild did not finish in 60 s (load about 180, a release build in the same scheduler autogroup).
  The catalog lost its leader and heartbeats and pre-votes kept timing out; targets logged 2,639
  unreachable helpers. That binary lacked the keepalives of [repair-scheduling.md](repair-scheduling.md),
  but the pass does not show that they are the cure.

## Open: slow reads during the rebuild

The cause is not established. A `perf` profile of the failed run had about 60% of its samples in the
compiler. Coravel's share was flat: wakeups and context switches first, then the allocator, then TLS
handshake arithmetic. In the passing run the nodes averaged 0.77% of a core each, about 8 cores in all,
for about 500 MB restored, so the bytes are not the cost. The next thing to test, on an idle machine, is
connection setup: nearly every chain here uses new pairs of nodes, and acceptors run handshakes at
foreground priority.
