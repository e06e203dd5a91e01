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
machine only, and a comparison with a system that keeps BBR should say so.

That was a branch on the address, and other sockets kept the system's choice, usually CUBIC, which loses half
of its rate at 0.1% loss. The choice now follows the measured minimum round trip: Reno up to 0.5 ms, which
covers a site's own network, and BBR above. BBR on every path was measured again, and rejected:

| 4.5 MiB windows, load average 45 to 60 | BBR | Reno |
|---|---|---|
| Chain | 1.00, 0.89, 1.04 | 0.64, 0.63, 0.69 |
| Fan-in | 0.96, 0.95, 0.82 | 0.77, 0.78, 0.71 |

So **figures from one machine omit about 0.3 CPU-s per GB and link** that a link between sites may cost.
With 1,500-byte packets, 12 ms and 400 Mbit/s, a 3 MB read took 80 ms at the median without loss and 82 ms
with 0.1% (maxima 94 and 95; 18 reads each).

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

## The consumer reads the socket

Each message woke the connection's driver and then its consumer, often on another core, and each credit
woke the driver again. A throwaway patch on a quiet machine gave, each by itself:

| Change | Read | Restore | Write |
|---|---|---|---|
| The consumer reads a connection of its own | -10% | -3% | |
| It sends its own credits | -3% | -1% | |
| 4.5 MiB windows | -7% | -7% | |
| Uploads sent from the encoding task | | | -8% |
| Waiting up to 1.5 ms to fill MD5 lanes | | | -7% |

The patch left a stalled consumer's `Ping` and `Close` frames unread, and a stalled encoder's transfers
unpolled. In the product the read lease expires after 100 ms, a second task continues blocked transfers, and
MD5 waits only while no upload is blocked on it. Pools now grow for bulk streams instead of per thread.

**The product's own gain is not established.** At load averages of 60 to 135 the noise exceeded it:

| CPU-s per GB, all processes, 60 objects, alternating | Read | Restore | Write |
|---|---|---|---|
| With the lease and full lanes | 2.19, 2.33, 1.42 | 16.2, 16.4, 10.0 | 6.1, 5.6, 5.2 |
| Without | 1.54, 1.78, 1.48 | 13.1, 11.5, 8.6 | 5.4, 6.2, 5.1 |

Restore was worse with the lease in all three pairs, in each of which it ran first. `link_benchmark chain` with
4.5 MiB windows gave 0.64, 0.72, 0.66 before and 0.64, 0.63, 0.69 after; `fan-in` 0.70, 0.68, 0.75 and 0.77,
0.78, 0.71. To compare on a quiet machine, make `State::can_lease` return false.

Receiving into a caller's buffer was not built: records are already opened into the buffer that the caller gets.

`many_peers` runs 996 endpoints in one process, on loopback (one run, busy machine). Sizes include both ends.

| Phase | Most connections of one endpoint | Resident MiB |
|---|---|---|
| A first read from four nodes, p50 4.1 ms and p99 10.8; a second, 0.9 and 3.0 | 996 | 42 |
| 2,000 projections, 100 at a time | 997 | 128 |
| 20,086 open repair streams, 166 targets with 40 helpers each | 41 | 210 |

Connections, and so handshakes, follow the number of peers and not of streams. Each repair stream had moved one
message and then stayed open, so this does not measure full windows.

## Classes at the link

The first plan was that background writers wait while any foreground socket is full. A socket is also full
when its peer is paused or its path is slow, which would reserve an idle link. The gate therefore asks
`SO_MEMINFO` whether the socket has packets in this host's own queue. `SO_PRIORITY` was rejected because
`fq_codel` ignores it, and `pfifo_fast` would starve a background connection's `Pong`.

The delay window was modelled as a limit on unacknowledged bytes. A process gets no event for an
acknowledgement and would have to poll, and `SO_SNDBUF` stops at `wmem_max`. So the window becomes a pacing
rate (`SO_MAX_PACING_RATE`), which cost 6% of the rate in the model.

`link_priority` on real TCP in a network namespace: two TUN devices joined by a user-space delay line of 10 ms,
9,000-byte packets, BBR, a busy machine. Ten 3 MB reads a second (38 ms alone) compete with eight saturating
streams. Two runs of 6 s; rates omit the first second, in which the window opens.

| 1 Gbit/s bottleneck | | Read p50, ms | Read maximum | Other MB/s |
|---|---|---|---|---|
| In the path, repair | Neither mechanism | 67, 75 | 339, 434 | 84, 82 |
| | Window | 47, 48 | 66, 69 | 73, 74 |
| The sender's own (`tbf`), repair | Neither | 113, 120 | 269, 308 | 89, 91 |
| | Window alone (one run) | 77 | 126 | 84 |
| | Window and gate | 63, 61 | 78, 81 | 90, 84 |
| The sender's own, uploads | Neither | 114, 150 | 423, 533 | 92, 91 |
| | Gate | 75, 74 | 150, 173 | 90, 91 |
| None; one repair stream, no reads | Neither | | | 183, 156 |
| | Window | | | 130, 141 |

The last rows miss the goal that a link without a queue is not slowed. The delay line itself limited them, and
may have queued.

What failed:

- **A window on every connection.** On a saturated host a receiver's acknowledgements are late, which looks like
  a queue, and a paced sender's small writes then keep them late. Loopback connections were paced at 0.6 to 2.3 MB/s,
  and an idle rebuild ran at 0.05 to 0.07 GB/s against 0.43 (one run) without the window. The delay now excludes
  the round trip's deviation, and paths within a site have no window. A starved receiver on a long path was not tried.
- **Every window starting at the minimum.** Most repair connections are new. A simulated rebuild of 3 GB, which
  lasts about 2 s, ran at 145 MB/s per node against 231 without a window. Starting at the recent rate of the process's
  other windows gives 182; the first 0.5 s still goes to opening them.
- **A minimum share per upload stream**, as a wait of at most 20 ms per chunk. Eight streams then took the whole link
  (read p50 100 ms against 125 without the gate). The share is now counted in bytes for the whole process.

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

## The resulting rules, as of 0.9.0

[uneven-machines.md](uneven-machines.md) has later changes of the delay window and the congestion control.

### Pools

A dialer pools connections by identity, address and class. Only bulk uploads use the upload class. A pool starts with one connection, which small
streams share. A *bulk* stream (a large projection or a repair batch) takes the oldest idle connection, or else
shares the least used one: it never waits for a handshake. A pool that has no idle connection and carries more
than 8 MiB a second adds one, up to 32. No pool grows while the process has 4,096 connections, or half of its
open-file limit. An added connection closes after a minute without streams, and the first after an hour.

### Reading and liveness

When a bulk stream is alone on a dialed connection, its consumer reads the socket and sends the credits, and
unread bytes stay in the kernel. In the read class, arriving packets then wake no thread unless the consumer waits for them (`SO_RCVLOWAT`). The connection's own task resumes reading when another stream opens, or 100 ms
after the consumer's last read. A slow consumer therefore stops only its own stream.

#### Liveness

Each end of a stream has a silence timeout, 10 s by default. Any byte on the connection restarts it.

| Event | Action |
|---|---|
| Silence for a fifth of a stream's timeout, or 2 s if that is less | Send `Ping` |
| `Ping` received | Send `Pong` |
| 512 bytes or more received, and nothing sent for 100 ms | Send `Pong`: the peer's `Ping` may be queued behind its data |
| `Ping` unanswered for the rest of the timeout | The stream fails with `PeerSilent`; the connection stays |
| An `Open` followed by 400 ms of silence | Send `Ping`, even if the stream has ended |
| `Ping` unanswered for 800 ms | New streams wait for this connection or a newly dialed one, whichever answers first |
| A timer runs over 250 ms late | This process was paused: the wait for `Pong` restarts |

Upload and background threads can wait for CPU time. A read thread therefore checks their connections every 100 ms, and sends
`Pong` on each that has unread input and has sent nothing since the previous check.

A connection without streams sends no frames. TCP keepalive probes it after 2 minutes.

### Priority on links

Reads go before uploads, and uploads before repair:

| Queue | Mechanism |
|---|---|
| The sender's own interface | While packets of a class wait there, later classes start no chunk. Uploads keep a fifth of the link. No chunk waits longer than 200 ms, and a message of up to 8 KiB never waits |
| Anywhere on the path | Each background connection with a round trip above 0.5 ms has a window that shrinks while its round trip is more than 5 ms above its minimum, and grows otherwise. The kernel enforces it as a pacing rate. The smallest window holds two packets, and yields at least 4 MB/s without a queue; the largest is no limit. A window doubles every two round trips until it meets a queue. A new connection starts at the recent rate of the process's others, up to 64 MB/s |
| A gateway's inbound link | Some reads start with a `Ping`. The delay common to the last three tells the gateway whether to request further segments |

## Not measured

SCHED_IDLE against nice 19 (`lower_thread_priority` is the one place to change), physical links with a real round
trip, and a real partition: the tests strand connections in a proxy.
