# A thousand nodes on one machine

`thousand_nodes_rebuild_an_operator_and_restart` starts 996 nodes and stores 2,000 objects of 1 MB on
tmpfs. One gateway gets 83 reads and 17 writes a second on a fixed schedule; latency counts from the
scheduled time. Current figures are in [docs/internals/repair.md](figures-0.9.md#repair).
The table below is from the first run that passed, on 20 cores that also ran a compiler, the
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

## What failed

- One start lost a port to a cluster with another `TMPDIR`, which does not share port claims.
- One rebuild did not finish in 60 s (load about 180, a release build in the same scheduler autogroup).
  The catalog lost its leader and heartbeats and pre-votes kept timing out; targets logged 2,639
  unreachable helpers. That binary lacked the keepalives of [repair-scheduling.md](repair-scheduling.md),
  but the pass does not show that they are the cure.

## Slow reads during the rebuild

The first guess was TLS handshakes. They were the smaller part.

The first finding was about the measurement. The compilers ran in other scheduler autogroups, where their nice value
of 19 means nothing, and took 60% of the cores from the cluster's 1,168 processes (read p50 5.2 s). The later runs are
in an autogroup with nice -10, and still share the cores.

The profile then showed page faults, `memmove`, `malloc` and `BTreeMap::clone`. Every process copied the whole map
for each delta: 1.5 MB of assignments and up to 16,384 lists of previous owners, up to four times a second while
owners are released. Deltas now apply in place, and nodes do not hold the map across a wait. Load probes went to
a new helper nearly every time, with a handshake each; they now stay with four helpers for a second.

| Build, cumulative; one run unless a range | Rebuild | Read p50 | Read p99 |
|---|---|---|---|
| Before | 7.3 s | 844 ms | 3.3 s |
| Deltas in place, fewer probe handshakes (measured together) | 3.1 s | 6 ms | 0.91 s |
| Cache of certificate signatures, `SCHED_IDLE` | 5.9 s | 9 ms | 0.86 s |
| Starved attempts restart at foreground priority (three runs) | 3.9 to 4.2 s | 304 to 368 ms | 1.1 to 1.4 s |
| The same without that restart, beside a compiler | 15.0 s | 23 ms | 1.8 s |
| With the restart, and the floor divided by 166 | 9.6 s | 18 ms | 1.3 s |

Latencies cover at least 5 s, so the p50 of a shorter rebuild includes reads after it. The signature cache halved
the share of Ed25519's largest symbol in the profile; its effect on latency was not isolated.

The restart of starved attempts costs the median here. 166 floors of 40 MB/s exceed what one machine can do, so
every target is starved and moves its repairs to foreground priority, as the floor demands. The test keeps the default.

A p99 of about 1 s remains in every variant. The replacement changes all 16,384 groups in one delta, which 1,162
nodes decode at once, and nearly every chain then pays for new connections. On separate machines each node does
only its own part of that. All ten later rebuilds finished without a failed request. Why the early run lost its
catalog leader is not established, and the test counts elections only during the restarts.
