# Transport

## Problem

A restored byte crosses four TLS links and a read byte one, while the codec is nearly free. The design
measured tokio-rustls at 1.07 CPU-s per GB for both ends, and HTTP/2 over it at 1.65. The transport must
also carry 80,000 streams on few descriptors, and tell a paused peer from a throttled one.

All figures are from a 32-core Zen 5 VM that other builds kept **busy** (load average 24 to 40), on
loopback, with data in cache. Compare CPU time; rates and latencies varied severalfold. Each cell lists
the runs of 1 s, alternated with their alternatives. The unit is CPU-s per GB and link, both ends.
`link_benchmark` has separate processes, 4 threads each, 8 transfers, 256 KiB messages and a 1 MiB window
unless stated. Its own XOR and checks were about 7% of the chain's profile.

## Record layer

rustls performs the handshake and key schedule. Through its kernel API we take the traffic keys, seal each
record from the sender's slice, and open it directly into the message buffer. A frame header gets its own
record, so payload records hold nothing else. One system call moves a whole chunk.

| One stream, one thread per end, Reno | CPU-s per GB |
|---|---|
| Plain TCP | 0.40, 0.36, 0.39 |
| tokio-rustls, AES-128-GCM, no framing | 0.83, 0.73, 0.75 |
| This transport, with framing, credits and a check of every byte | 0.70, 0.65, 0.54 |

AES-GCM was 26% of the chain's profile, about 0.25 CPU-s per GB, so TCP plus the cipher is about 0.63: a
single stream is at the floor. The gain over tokio-rustls is only 11 to 28%, less than the design's 1.07
suggested. Its parts (fewer copies, larger system calls) were not measured separately. rustls's unbuffered
API was not built for data: in 0.23 it passes received plaintext through an internal queue, which is the
copy that we wanted to remove.

The price is 250 lines that we must get right. They are tested against unmodified rustls, with key updates
in both directions and a real run to the limit of 2^23 records.

## Congestion control: the largest gain

The first chain run cost 1.36, far above the floor. The machine's default is BBR. Loopback has no
congestion, so loopback sockets now use Reno, which an unprivileged process may select.

| | BBR | Reno |
|---|---|---|
| Chain of 4 | 1.20, 1.18, 1.13 | 0.85, 0.86, 0.87 |
| Fan-in of 4 | 1.28, 1.24, 1.28 | 0.90, 0.91, 0.85 |

We attribute the difference to BBR's pacing timers, but did not isolate that. The gain applies to one
machine only, and a comparison with a system that keeps BBR should say so. Other addresses keep the
system's choice.

## Thread model

| | Work stealing | Sharded |
|---|---|---|
| Chain | 0.77, 0.81, 0.80 | 0.66, 0.67, 0.72 |
| Chain, p99 of a 4 MiB transfer in ms | 8.5, 17, 10 | 25, 17, 17 |
| Chain, GB/s on all links | 20.7, 14.6, 19.4 | 14.5, 16.8, 14.6 |
| Chain, 32 transfers | 0.82, 0.86, 0.91 | 0.64, 0.73, 0.74 |
| Fan-in | 0.81, 0.85, 0.88 | 0.63, 0.67, 0.69 |
| Fan-in, p99 in ms | 17, 16, 18 | 20, 17, 23 |
| One pair, 8 threads, 16 transfers | 0.67, 0.75, 0.73 | 0.59, 0.67, 0.54 |
| The same, GB/s | 21.9, 19.5, 7.1 | 24.4, 22.4, 14.2 |
| Fan-in of one 77 KB message, CPU-µs per stream | 126, 159, 151 | 93, 107, 102 |
| 100-byte call, one at a time, CPU-µs | 99, 93, 39 | 148, 179, 74 |

Shards save CPU time and lose tail latency: nobody helps a thread that has two transfers while another
has none. The last row is worse because the call used another shard's connection; pools now also grow
with the rate of streams. A first version placed handshakes and accepted connections with one round-robin
counter, which can leave every second shard without a connection; they now have separate counters.

On a whole cluster (12 nodes, 4 gateways, 80 objects of 60 MB on tmpfs) the machine was overloaded, with a
load average of 88 to 148, and the gain disappeared. Two runs each; rates and latencies were meaningless.

| CPU-s per GB, all processes | Work stealing | Sharded |
|---|---|---|
| Written | 5.91, 5.84 | 5.85, 6.26 |
| Read | 1.87, 1.90 | 1.93, 2.13 |
| Restored | 5.44, 5.81 | 5.59, 7.49 |

The main number counts only under a p99 limit, so we chose work stealing. Commit 82b8094 still has the
other model, as `runtime.thread_model = "sharded"`. A repeat on a quieter machine gave shards 17% less CPU time
for reads by themselves. With fewer wakeups per stream, though, they cost writes 16% more and did not raise the
loaded rebuild rate, so we deleted them.

One connection per thread for every peer was rejected on arithmetic: a gateway with 32 threads and 1,000
nodes would need 32,000 descriptors. Pools start with one connection and grow only under load. The test
of 10,000 streams then found more connections than threads. A caller could decide to dial just before
another dial finished, so the decision now carries the count of finished dials.

## What gained nothing

| Change | Without | With |
|---|---|---|
| Combining 66 KB chunks into 200 KB writes (commit c009188), fan-in | 1.16, 1.16, 1.18 | 1.21, 1.28, 1.37 |
| The same, chain | 0.94, 1.01 | 0.84, 0.94 |
| The same, one 77 KB message per stream, CPU-µs | 126, 159, 151 | 126, 152, 153 |
| `TCP_NOTSENT_LOWAT` of 1 MB instead of 128 KiB, chain | 0.85, 0.86, 0.87 | 0.88, 0.85, 0.82 |

## Advice for callers

| | Default | Changed |
|---|---|---|
| 64 KiB messages instead of 256 KiB, chain | 0.85, 0.86, 0.87 | 0.95, 0.99, 0.99 |
| The same, fan-in | 0.90, 0.91, 0.85 | 1.07, 1.01, 1.05 |
| A window that covers the whole 4 MiB stream, chain | 0.85, 0.86, 0.87 | 0.76, 0.79, 0.78 |
| The same, fan-in | 0.90, 0.91, 0.85 | 0.88, 0.84, 0.86 |

## Many streams

20,000 concurrent chains over five processes, each of two 66 KB messages with a one-message window, ran
without an error at 203 CPU-µs per stream (one run, load average over 100). No process had more than 28
descriptors. Peak resident sizes were 59, 222, 455, 1,667 and 42 MiB.

## Liveness

The first plan was for each end to push keepalives at the rate that the other asks for. That needs every
timeout change on the wire. Instead the end with the timeout sends `Ping`. This has two useful effects: a
connection that receives data sends no pings, and a process that was paused cannot blame its peer, because
only an unanswered `Ping` expires a stream. Its weakness is a `Ping` queued behind bulk data on a slow link,
so the receiver of bulk data sends `Pong` unasked every 100 ms.

After a partition heals, an old connection can sit in TCP's retransmission backoff for many seconds.
`TCP_USER_TIMEOUT` would close it, but also closes a connection to a paused peer whose window is full,
along with streams that meant to wait. So a silent connection stays open, and new streams race it against
a new dial.

SIGSTOP on the five processes of `link_benchmark chain`, with the 10 s timeout, one run each:

| Paused | Result |
|---|---|
| One relay for 6 s | No error |
| All five for 13 s | No error |
| One relay for 13 s | Its two neighbours reported it silent; it reported no peer as silent |
| The client for 13 s | Its server reported it silent; the client saw an abort, and not a regular end |

## Planted faults

Each of these made a test fail: no issuer check; the issuer taken from outside the verified path; no
identity check by the dialer; no credit check; a doubled record limit; no unasked `Pong`; no allowance for a
late timer; and an off-by-one in the bound for direct decryption.

## Not measured

SCHED_IDLE against nice 19 (`lower_thread_priority` is the one place to change), links with a real round
trip, and a real partition: the tests strand connections in a proxy.
