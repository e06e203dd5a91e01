# Per-request cost of 0.3 MB objects

12 nodes, 4 gateways, tmpfs, 32 closed-loop clients, on 20 cores of a 32-core Zen 5 VM that other
builds and clusters kept **busy**. Figures are CPU-µs per request over all server processes, and each
is **one run**.

## Starting point

In one idle interval: 3,301 PUT/s, 10,227 GET/s and 7,468 repairs/s, at 5,033, 1,508 and 1,790 µs.
MinIO, seconds earlier and without TLS, served 2,019 PUT/s and 3,446 GET/s at 9,170 and 5,370 µs.
PUT kept 17 of the 20 cores busy, so CPU time limits it. The gateway takes about half of a PUT, and MD5
23% of that; the nodes take a third and the catalog a fifth. The rest of the profile is flat.

## Method: consecutive runs misled

With variants run one after another, a catalog change that repair does not use appeared to cut a
repair from 1,802 to 1,320 µs. Five clusters that start each phase together see the same interference.
Even then a change that a phase does not use moves it by up to 6%, so smaller gains are not shown.

| 18 of 20 cores used by other work | PUT | GET | Repair |
|---|---|---|---|
| No change | 4,452 | 1,638 | 1,764 |
| **A chunk up to 128 KiB shares a write with the following frames** | 4,188 | 1,533 | 1,572 |
| **Small streams share one connection** | 4,384 | 1,358 | 1,688 |
| **The next append carries the commit index** | 4,396 | 1,541 | 1,700 |
| mimalloc, preloaded | 4,572 | 1,499 | 1,712 |

The third change shows no gain by itself here: at 400 PUT/s few commits follow within its 2 ms. It
stays because it removes a round trip between consecutive entries at higher rates, which was not
measured by itself.

The three together, on 12 cores reserved for the measurement, in two consecutive runs:

| | PUT/s, µs | GET/s, µs | Repairs/s, µs |
|---|---|---|---|
| Before | 2,002, 4,895 | 5,763, 1,558 | 5,370, 1,620 |
| After | 2,188, 4,498 | 6,077, 1,497 | 6,227, 1,392 |

Their effect on 60 MB objects was not compared. Neither 4,800 PUT/s nor 10,000 repairs/s
has been reached in a measurement; none had 32 idle cores.

## Tried and not kept

These were temporary switches and were not committed.

| Change | Result |
|---|---|
| mimalloc, jemalloc, huge pages for glibc's heap | PUT unchanged; GET 6 to 8% less and repair 2 to 4% less, near the noise |
| One pending log entry, with the merged commit index | Catalog 1,052 to 900 µs per PUT. [catalog-raft.md](catalog-raft.md) found that it costs latency |
| One catalog thread | Voluntary context switches per PUT fell from 10.5 to 6.6. One slow task would then stop heartbeats |
| Log writes on the Raft task | 10.5 to 7.7. A slow `fdatasync` would block the Raft core |
| Applying on the leader's Raft task | 10.5 to 9.9 |
| The last three together | 10.5 to 4.7; CPU time was too noisy to compare |

## Not tried

Pipelined appends, link-time optimization, fewer tasks per small PUT, and requesting a cached version's
blocks during its lookup.

## With the packed store

On an idle Zen 3 VM, `tests/s3/measure_operations.py` showed the worst regression against `82b8094` in the nodes' CPU time
per request: 3.2 against 1.65 ms for a 0.3 MB PUT, 2.6 against 1.0 for 700 bytes, and 1.17 against 0.80 for a GET. Waking and
switching threads took 22% of all busy time. A commit was three disk jobs: the write, the sync, and the check that the extent
still has its name. Each woke a disk thread and then a runtime thread. They are now three steps of one job.

| Alternating, 32 clients | Three jobs | One job |
|---|---|---|
| 0.3 MB PUTs a second | 3,311, 3,252 | 3,488, 3,435 |
| The nodes' CPU ms per PUT | 3.0, 3.1 | 2.6, 2.6 |
| 700-byte PUTs a second | 4,868, 4,736 | 4,766, 4,970 |
| The nodes' CPU ms per PUT | 1.9, 1.9 | 1.5, 1.5 |

A quarter of the runtime threads changed nothing (3,439 a second). The result is 1.4 times MinIO, against a target of 2.5:
a PUT takes 2.6 ms in the nodes, 2.5 in the gateway and 1.2 in the catalog, so 32 cores allow at most 5,000 a second, and the
target needs 6,600. On tmpfs the nodes still cost more than in `82b8094`, which had a path of its own for tmpfs.

Not tried: preallocation in the same job, `io_uring` in place of disk threads, one position sampler for all writes, and
one position query for concurrent writes.

## Wakeups per PUT

A 0.3 MB PUT caused 39 voluntary context switches, and 14 writes on the nodes' runtime threads for six replies. Each node had raised the stream's window to 5 MiB, which is a frame of its own.
32 Zen 3 vCPUs, tmpfs, 32 clients, 15,000 PUTs, three alternating runs:

| | PUTs a second | CPU ms per PUT |
|---|---|---|
| Before | 3,425, 3,359, 3,541 | 6.71, 6.67, 6.45 |
| **The window grows only for a large projection** | 3,554, 3,520, 3,621 | 6.34, 6.26, 6.26 |
| That, and a quarter of the runtime threads, so one per node | 2,654, 3,876, 4,058 | 5.32, 5.52, 5.40 |

With one thread, a node wakes no idle sibling, which saves 0.5 ms per PUT. It was not kept: one run lost a quarter of its rate, and large reads need the threads.
The rest of the profile is flat. MD5 is 20% of the gateway, scheduling 12 to 29% of each role, and the allocator 6 to 10%.
