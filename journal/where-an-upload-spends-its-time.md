# Where an upload spends its time

**Problem.** 32 closed-loop clients store 3,745 objects of 0.3 MB a second with 9 of 32 cores idle. The goal of 5,490 allows 5.8 ms per request.

## Before

Release 0.9.0 with temporary trace points, on 32 vCPUs of an AMD EPYC, with 12 nodes, 4 gateways and 5 catalog replicas on a tmpfs with huge pages. One run of
15,000 PUTs, at 3,451 a second. "Typical" is the mean of the requests between the 40th and the 60th percentile. The last column is an estimate from the bytes of each pass,
at 0.06 ms per wakeup of another thread.

| Step in the gateway, ms | Typical | Slowest 1% | The request is | Least |
|---|---|---|---|---|
| Signature, admission, placement | 0.18 | 0.31 | computing | 0.1 |
| Reading the body | 0.12 | 0.83 | waiting for the client | 0.1 |
| MD5 | 0.53 | 0.61 | computing | 0.42 |
| Ticket | 0.58 | 1.11 | waiting for the leader | 0, beside MD5 |
| Sealing, Mojette, BLAKE3 | 0.37 | 0.55 | computing | 0.3 |
| Link cipher | 0.20 | 0.39 | computing | 0.12 |
| Six transfers, until the fifth sync | 1.62 | 19.4 | waiting for the nodes | 0.6 |
| Manifest and Raft commit | 3.94 | 5.46 | waiting for the leader | 0.8 |
| Record of the acknowledged position | 0.47 | 0.94 | waiting for two jobs of other threads | 0.15 |
| Response and audit record | 0.27 | 0.54 | waiting for another thread | 0.15 |
| Sum | 8.3 | 30 | | 2.7 |

| Within those waits, ms | Typical | Slowest 1% |
|---|---|---|
| A node: receiving; committing to the file | 0.06; 0.47 | 0.49; 14.9 |
| The leader: from a command's enqueueing to its outcome | 3.14 | 6.7 |
| Of that, one log entry of 4.4 commands, from Raft's acceptance | 2.28 | 5.4 |
| Of that, one append's round trip; one transaction of the state machine | 0.66; 0.88 | 43; 2.9 |

| Per PUT | Gateway | Nodes | Catalog |
|---|---|---|---|
| CPU time, ms | 2.91 | 2.35 | 1.13 |
| Context switches | 15.9 | 27.5 | 7.9 |
| System calls; of those, `futex` (another run) | 62; 21 | 135; 34 | 32; 12 |

The slowest 1% are the first requests of a new cluster, whose nodes take 15 ms to commit. Those commits create directories and extents, which is probably the cause.

## CPU time sets the rate, not waiting

The table suggested removing waits. Overlapping the ticket and shortening the commit then changed the rate by a few percent, and 8 to 10 cores stayed idle in every variant.
In all undisturbed runs the rate times the servers' CPU time per PUT is 20 to 23 cores. The [rebuild](distance-to-the-goal.md) has such idle cores too, beside threads that wait
in the run queues of other cores. So the goal needs 4.0 ms of CPU time per PUT, whatever the length of the serial path.

## Changes

The same kind of machine, three alternating runs of 15,000 PUTs. The rows below the second are that build with one switch each.

| | PUTs a second | CPU ms per PUT | Context switches |
|---|---|---|---|
| Release 0.9.0 | 3,500, 3,471, 3,462 | 6.36, 6.34, 6.28 | 51 |
| **All kept changes** | 3,934, 3,898, 3,868 | 5.58, 5.53, 5.57 | 38 |
| Without the nodes' serial thread | 3,694, 3,704, 3,702 | 6.16, 6.08, 6.07 | 48 |
| Without write batches | 3,676, 3,737, 3,756 | 5.87, 5.67, 5.64 | 39 |
| The leader applies on its runtime thread | 3,747, 4,022, 4,051 | 5.74, 5.48, 5.46 | 37 |
| Two threads per catalog replica instead of eight | 3,989, 3,979, 3,957 | 5.44, 5.39, 5.43 | 36 |

| Kept change | Reason |
|---|---|
| A node serves small uploads on one thread | A tokio worker that another thread wakes then wakes a second one, and so does one that finds two events. The nodes fell from 26 to 16 context switches per PUT. Reads keep all threads |
| The sender writes its six messages itself, in a write batch | Six woken drivers had moved them to other cores |
| The ticket's request leaves before MD5 starts | Its task had waited behind the hashing, in the same worker's LIFO slot |
| One job writes and syncs the acknowledged position | It was two jobs, with two wakeups each |
| A [write buffer](catalog-write-buffer.md) in the catalog | A transaction had a fixed cost of 0.7 ms |

The slow run of release 0.9.0 was no single stall, but most likely [Nagle's algorithm](bugs/bug-nagle-on-early-connections.md) on Raft's connections, which slowed two of 24 runs of one series in the same way.
A busy host also lowered the rate by up to half, with a longer median.

| Not kept | Result |
|---|---|
| Applying on the runtime thread | Within the noise, and a slow command would stop heartbeats |
| Two catalog threads | 2%, and only a setting of a development cluster |
| One or four pending log entries; waking another worker before MD5; MD5 on its pool; mimalloc | No gain beyond the drift of 5% within that series, in one or two runs |
| Waking a node's runtime through an eventfd | 2 of the 10 context switches that the serial thread saves, in one run |
| Thin LTO with two codegen units | Not measured: the build exceeded its 330 s |

## After

One traced run, at 3,907 PUTs a second.

| Step in the gateway, ms | Typical | Slowest 1% | Typical before |
|---|---|---|---|
| Signature, admission, placement | 0.17 | 0.36 | 0.18 |
| Reading the body, and requesting the ticket | 0.18 | 1.03 | 0.12 |
| Copy and MD5 | 0.52 | 0.58 | 0.53 |
| Ticket | 0.21 | 1.21 | 0.58 |
| Sealing, Mojette, BLAKE3 | 0.34 | 0.50 | 0.37 |
| Link cipher, and now the six socket writes | 0.59 | 0.68 | 0.20 |
| Until the fifth sync | 1.24 | 19.7 | 1.62 |
| Manifest and Raft commit | 3.31 | 6.99 | 3.94 |
| Record of the acknowledged position | 0.21 | 0.29 | 0.47 |
| Response and audit record | 0.29 | 0.52 | 0.27 |
| Sum | 7.1 | 32 | 8.3 |

| Per PUT | Gateway | Nodes | Catalog |
|---|---|---|---|
| CPU time, ms | 2.63 | 1.73 | 1.17 |
| Context switches | 13.3 | 16.2 | 8.6 |
| System calls; of those, `futex` (another run) | 59; 18 | 118; 17 | 33; 13 |

## What stands in the way

The rate is 71% of the goal, which needs 1.5 ms less CPU time. In a profile of an earlier build with mimalloc and one thread per node, in ms per PUT:

| | |
|---|---|
| Passes over the bytes: MD5 0.48, BLAKE3 0.17, ciphers and Mojette 0.17, copies and checksums 0.55 | 1.4 |
| Waking and switching threads in the kernel | 0.9 |
| tokio, and the allocator | 0.6 |
| The rest, in which no function exceeds 0.06 | 2.9 |

A PUT passes through twelve processes, and each runs a little code on a core whose caches have none of it. No single step is worth a tenth of the gap.
The next designs are a single thread for Raft's tasks, several PUTs in one node request and one log append, and one process for all of a machine's disks.
