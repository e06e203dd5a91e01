# Reads: sources, windows and hedging

All figures: 60 MB objects on tmpfs, 2 nodes per operator, 2 gateways, plain HTTP from `s3load`, which
checks every byte. The 32-core machine was shared with compilers and other clusters, at a **load average
of 45 to 180**. Latencies therefore vary by a factor of three between identical runs. CPU per byte and
event counts are steadier, and decided most choices.

## One task per read

A read has no task of its own. The HTTP connection's task polls four streams, decodes a stripe, opens it
and writes it to the socket, so the plaintext never changes cores, and a slow consumer stops the nodes
through their windows. The next segment's streams are polled from the same task once per stripe. No
alternative was built. In a profile of the gateway under reads, AES-GCM (TLS and stripes) had 18% of the
samples, most of the rest was the kernel, and the client's own largest function had 0.4%.

## Window per source

The guess was that a small window wins because received blocks stay in cache. It was wrong: CPU per byte
falls as the window grows to 1 MiB, probably from fewer credit frames and wakeups. Closed loop, 8 readers,
two runs each:

| Window | Gateway + node CPU-s per GB | p50 of one reader, ms |
|---|---|---|
| 128 KiB | 2.23, 2.10 | 63, 102 |
| 256 KiB | 2.24, 2.00 | 63, 132 |
| 512 KiB (first default) | 2.04, 1.98 | 107, 99 |
| **1 MiB** | 1.78, 1.93 | 57, 81 |
| 4 MiB | 1.80, 2.01 | 78, 72 |

A 1 MiB window doubled a read's reservation, so 141 slow consumers could have taken the whole budget.
Reads that start above half of the budget now get an eighth of the window.

Over a 20 ms round trip (a user-space delay proxy before each node; no loss, no slow start, no delay to
the catalog), one reader, one run each:

| Window | p50, ms | Slowest, ms |
|---|---|---|
| fixed 1 MiB | 322 | 347 |
| round trip x 250 MB/s, at most 8 MiB | 101 | 318 |
| the same, at most 4 MiB | 95 | 319 |
| **4 MiB, and probes at startup** | 93 | 112 |

The slowest reads of the middle rows match the fixed window's: a gateway's first read had no round-trip
sample. The probes supply one.

## Hedging

A timer on each request cannot tell a paused node from a busy gateway or a slow consumer. So the timer runs
only while the consumer waits, and only once two other sources have delivered the same stripe. The hedge
replaces the lagging source from that stripe on, which wastes at most one window. A source that is overtaken
is ranked last, with its operator's other nodes below healthy ones, until a background probe is answered.

Pausing for 4.5 s at 11 GET/s (66 reads per run, no errors):

| | Hedges | p50, ms | Slowest, ms |
|---|---|---|---|
| no fault | 0 | 98 | 214 |
| one operator paused | 2 | 99 | 186 |
| two operators paused | 9 | 97 | 303 |
| two operators killed | 6 | 93 | 252 |

The first version (bc5a28a) fell back to a fixed 40 ms delay when its budget of 10% was spent. Under
overload every source lags 40 ms in turn, so the budget limited nothing. Now hedges beyond the budget are a
debt that lengthens the delay to at most 200 ms. 48 readers in a closed loop for 10 s, alternating:

| Policy | Segment reads hedged | GET/s | p99, ms |
|---|---|---|---|
| fixed 40 ms | 46%, 66%, 40% | 76, 61, 96 | 2322, 1580, 1148 |
| **debt** | 12%, 12%, 12% | 66, 88, 83 | 1447, 1340, 1851 |

The change removes three quarters of the hedges. Its effect on throughput and latency is below the noise. Its
cost is that a pause during an overload is hedged after up to 200 ms.

## At the target rate

The target is a p99 of 100 ms at 83 GET/s. It was missed on this machine, and has not been measured on an
idle one. Open loop, 485 reads per run, alternating, load average 78 to 113, no errors:

| | p50, ms | p99, ms | Gateway + node CPU-s per GB |
|---|---|---|---|
| no fault | 256, 215, 166 | 1097, 553, 504 | 1.72, 1.62, 1.71 |
| one operator paused for 4.5 of 6 s | 197, 108, 317 | 453, 268, 691 | 1.63, 1.72, 1.70 |

At a load average of 149 to 179, p99 was 1 to 3.3 s. A single reader's p50 was 53 ms.

## Not done

- Fetching from a cached manifest before the lookup confirms it would hide one catalog round trip.
- A 64 KiB range fetches a whole 256 KiB stripe, and the key stripe again for every request.
