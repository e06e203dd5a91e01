# Reads: sources, windows and hedging

The first sections describe the design up to 82b8094. "The second design" describes today's.

Figures of the first design: 60 MB objects on tmpfs, 2 nodes per operator, 2 gateways, plain HTTP from `s3load`, which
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

## The second design

The first design needed about nine round trips for 60 MB, ranked sources by a hash, and kept hedge debt after an
outage. Its last commit is d891ae9.

- **The window is a list of requested ranges, not of credits.** A node sends its range and is done, so a slow consumer
  holds no stream, and no credit frame is sent. A timer cancels the ranges of a consumer that has stopped polling.
- **Every measurement and timeout uses a clock that runs only while the read waits for nodes.** A source is charged
  only for the time in which its own block was missing. Wall time would measure the consumer.
- **A source and its hedge both continue until one is 1 MiB behind.** Dropping the source at the hedge's first block
  would move a read to a slow spare for good. So no node is avoided for losing a hedge; its measured speed decides.
- **The budget stops at zero,** and one short sample resets a latency estimate of 100 ms or more. Otherwise the
  samples of an outage would be the same debt in another form.

### Simulated

`coravel-simulation table`, seed 1, 200 to 240 reads per row, no errors; 60 MB objects, sites 5 to 20 ms apart,
10 Gbit/s. "Before" also has the earlier link and repair scheduler, and both columns predate the packed store.

| Read p50; p99, ms | Before | After |
|---|---|---|
| Healthy | 111; 184 | 58; 156 |
| One operator paused | 114; 199 | 58; 159 |
| The same, directly after an outage | 114; 1,033 | 58; 136 |
| During a rebuild | 106; 174 | 62; 140 |
| 16 MB, 500 Mbit/s nodes, a rebuild: one operator stopped | 824; 2,129 | 440; 1,203 |
| The same, with that operator at a fifth of the speed | 259; 2,913 | 281; 774 |

The last two rows were measured before the new link and the batched chain. With them, the p99 is 1,899 to 2,331 ms
stopped and 1,255 to 3,053 slow, over three versions of the read path: ratios of 1.61, 0.62 and, in the last, 1.27. The rebuild
with the slow operator also fell from 40 to 19 MB/s per node in all three. The cause was not found.

With 40 ms between all hosts, a lookup takes two round trips,
one of them for the catalog's quorum. Whole reads, median and maximum:

| Round trips | Manifest not cached | Cached |
|---|---|---|
| 60 MB | 4.3, 5.1 (4.0 after 20 more reads) | 2.0, 3.0 |
| 0.3 MB | 3.0, 3.5 | 2.0, 2.9 |

The 60 MB take two round trips where one is possible. The likely cause is that projections share a connection and its
6 MiB TCP window.

The lookahead while the link has a queue of 5 ms, by itself; p99 of 400 reads, seeds 1 and 2:

| Lookahead | p99, ms |
|---|---|
| Not limited | 149, 116 |
| 18 MiB | 147, 114 |
| **2 MiB** | 127, 113 |

A first-come window for the whole gateway, which the model preferred, was not built.

### Real processes

Loopback, tmpfs with huge pages, 12 nodes, 2 gateways, 30 reads of 60 MB a second, at a **load average of 80 to 180**.
Latencies varied tenfold between identical runs, so only CPU time is given. The baseline has the earlier link too.

| CPU-s per GB, gateway + node | Runs |
|---|---|
| Before | 0.83 + 0.63, 0.90 + 0.72, 0.91 + 0.74, 0.91 + 0.73 |
| First version: widen while waiting, and then receive everything | 1.05 + 0.67 |
| The same without widening; without receiving ahead; without both | 0.77 + 0.58; 0.74 + 0.56; 0.73 + 0.57 |
| Receive only 1 MiB ahead from near sources | 0.71 + 0.56, 0.98 + 0.66, 1.13 + 0.64 |
| **And widen for near sources only below 16 open transfers** | 0.77 + 0.55, 1.02 + 0.68 |

The high figures are of runs in which the cluster fell behind its arrivals, so these few runs do not separate the last
two rows from the first version. In six pairs that ran at the same time, at 15 or 20 reads a second, the last row cost
23%, 22%, 13%, 6%, 10% and 8% less than the baseline. One of them had 29 errors in 91 reads. That is the share of its most popular
key, whose upload was not checked; no later run repeated it.

**Wrong guess:** that a read which waits may as well receive its later segments. On a busy CPU it waits because of other
reads, and blocks that are received early leave the cache and need new pages. A round trip's minimum tells the two
cases apart, and its mean does not.

Two such pairs at 500 reads of 0.3 MB a second cost the same CPU time within 4%, with medians of 7.3 and 6.9 ms against
8.9 and 8.2.

In the gateway's profile AES-GCM has 19% of the samples, socket copies and their pages 15%, wakeups 11% and decoding 10%.

`stress::distant_sites` adds 5 to 20 ms with proxies: 6 nodes, 8 reads a second, every byte checked, load average 60 to 95.
Its median is lower in five of six comparisons, but it does **not** confirm a p99 of 200 ms. It needs an idle machine.

| p50; p99, ms | Before | After, two runs |
|---|---|---|
| Healthy | 205; 337 | 249; 586 and 185; 345 |
| Nearest operator paused | 212; 295 | 133; 320 and 164; 237 |
| Rebuild (25 to 55 reads) | 293; 750 | 265; 363 and 194; 322 |

## The cost of a read in release 0.8

A read cost 3.5 CPU-s per GB on 32 Zen 3 vCPUs, against MinIO's 2.3, and the goal was 2.1. **No change of the read path came near it.** Unless stated, figures are
from 8 vCPUs of a shared Zen 5 with 12 nodes, tmpfs and 60 MB objects, where 0.7.0 costs 1.43 and MinIO 1.53. That machine therefore hides the gap.

| 0.7.0, CPU-s per GB | Node | Gateway |
|---|---|---|
| `pread`; CRC | 0.10; 0.06 | |
| AES-GCM of the link and the stripe | 0.09 | 0.20 |
| Decoding | | 0.09 |
| `recv` | | 0.13 |
| `writev`: page zeroing, the copy and TCP | 0.22 | 0.20 |
| Scheduling and the rest | 0.14 | 0.14 |

With a lease, one task already takes each stripe from the socket to the HTTP write, with under one page fault per MB and about one system call per 256 KiB and hop.

The switches below forced the AVX2 kernels. Those in the first five rows alternated within one cluster, in five to seven rounds. Equal settings differ by about 5%.

| Change, by itself | Result | Verdict |
|---|---|---|
| Prefetch instructions in the decoder | The gateway's CPU time -1 to -2% in each of three comparisons. Not measured on Zen 3 | **Kept** |
| A lease for every read, as in be71e9e | Equal CPU time; the median 72 against 65 ms beside background threads, and 56 against 42 without | Rejected: one core then does all of a read's work |
| A task that decodes, and another that writes HTTP | The gateway's CPU time +9 to +19%; the median 41 against 42 ms | Rejected |
| A lookahead of 8 or 16 MiB, not 2 | -1 to -5% below saturation, +8% at it | Within the noise |
| HTTP buffers of 256 KiB or 1 MiB | +8% and +4% | No gain |
| Node reads of 1.1 or 0.5 MB | +5% and +10%, from 1.1 and 2.7 more context switches per MB | Rejected |
| Ranges of 4 MiB; a window of 1.1 MB | +19%; +4% | Rejected |
| Buffer pools by CPU; huge pages for them; 1 to 4 MiB of unsent bytes; later checks for hedges | Within the noise | Not kept here |

On Zen 3 the switches for leases, buffers, node reads and windows gave 3.3 to 3.9 against 3.35 to 3.6, and an extra context switch cost about 40 µs. A cheaper link cipher gained
nothing there either. So that machine is probably bound by memory traffic and by transfers between its L3 caches. be71e9e avoided both by reading 256 KiB on the sending thread,
which only tmpfs allows. Under saturation 2.4% of the segments were hedged, which is 0.6% more projections, so hedging was left alone.

0.3 MB GETs from 16 clients ran at 3,207, 4,186 and 3,604 a second, alternating with MinIO's 1,416, 1,466 and 1,463. Thread wakeups take 18% of the gateway's time and 27% of
the nodes', and glibc's allocator about 7% of the gateway's.

### Background threads double a read's latency

21 reads a second beside eight threads that only use CPU time, in seven alternating rounds. The CPU time per GB was equal within 7%.

| Those threads | p50, ms | p99, the second slowest of about 130 |
|---|---|---|
| Stopped | 42 | 71 |
| `SCHED_BATCH` at nice 15, like repair | 78 | 156 |
| `SCHED_IDLE` | 46 | 80 |

The likely cause is that the kernel places a waking thread on an idle CPU, and counts a CPU with only `SCHED_IDLE` threads as idle, but not one at nice 15. Read threads then
queue behind each other. `SCHED_IDLE` alone [starves repair](bugs/bug-031-idle-cpu-class.md). The next design is `SCHED_IDLE` with a foreground watchdog that raises starved threads,
which needs `LimitNICE` in the units.

### A failure during a rebuild

21 reads and 3.75 uploads a second, about 40 reads per row, no errors. Hedging was not changed. The design load on Zen 3 was not measured.

| Fault | Slowest read, ms | Slowest upload, ms |
|---|---|---|
| A node is paused, two runs | 86, 139 | 301, 575 |
| A node is killed | 111 | 339 |
| A follower is paused, two runs | 122, 157 | 740, 517 |
| A follower is killed near the rebuild's end | 79 | 206 |
| The leader is paused, after the rebuild | 440 | 1,252 |

## The resulting rules, as of 0.9.0

### Windows, sources and hedges

Segments are requested in order, up to 64 MiB ahead: 2 MiB, plus 3 MB for each millisecond that a
fetch is expected to take or that the read has waited, but only while the link's queue is under
5 ms and, with round trips under 2 ms, while fewer than 16 projections are being read. A slow consumer's requests cover about half a
second of its own rate. Those that exceed eight seconds of it are cancelled, so it occupies no node.

The sources are the four nodes with the shortest measured fetch times. Every 2 s a fifth is added, to
measure a node that is not in use. For a second, small segments of one group prefer the same four, so that fewer hard disks read a study. After the healthy nodes come those that recently lacked data, the
owners of a slot that is moving, and unresponsive nodes, which are probed until they answer. No rank
excludes a node that a read needs.

| Event | Response |
|---|---|
| A source fails or lacks the segment | Another takes over at the current stripe. The last resort is the nodes that held the group when the read started. |
| A source is 1 MiB behind two others, and is silent for its timeout or needs twice a spare's time | A hedge starts at the current stripe, and the faster of the two is kept. The timeout is the operator's mean time to the first byte, plus four deviations or 10 ms. |
| Hedges exceed 5% of the bytes read, after a burst of 64 MiB | Only a source that is silent for four timeouts is hedged. Bytes that a replaced source never sent do not count. |
| A stripe is missing for four timeouts (0.2 to 3 s) | Every other node is tried. A node that lacked the segment is asked again at this interval, since it may have restored it. |
| A stripe is missing for 1 s | Later ranges are cancelled, because they share its link. |
| A stripe is missing for `stall_timeout` | The read fails. If its nodes are serving other reads in turn on a slow link, it waits up to ten times as long. |
| A stripe fails authentication | Other subsets are tried. The wrong block is identified by encoding the authentic stripe, and reported to the catalog and to its node. |
| Fewer than four projections are readable | The read ends with an error: at once if the nodes refuse connections, and within `stall_timeout` otherwise. |

## Not done

- A 64 KiB range fetches a whole 256 KiB stripe, and the key stripe again for every request.
- One read uses one core, which bounds a 60 MB read at about 40 ms.
