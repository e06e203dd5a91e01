# Repair and reads on uneven machines

**Questions.** [The table](where-the-time-goes.md) shows machines that wait. Which of the delay window, the number of batches, the order of the helpers and their
choice removes that wait, and what does each cost the reads? Why does a read of 60 MB take 2.5 times as long as its gateway's link needs?
One machine has neither a jittery path nor machines of different speeds. 62 machines are a tenth of the full size in nodes, gateways and load, and have enough helpers to include slow ones.

The variants were switches in one build of 6b6e5434, which did not land. Each of 24 rounds replaced the same 16 nodes under the design load, with 1.9 to 3.1 GB per node.
**Rounds of one variant differ by up to 20%**, with the time that other tenants take, so a single round is an indication. The tunnel has 60,000-byte packets.

## Repair

| Variant | Steady MB/s per node, in the order of the rounds | Verdict |
|---|---|---|
| Before | 89, 81, 85, 97 | |
| A window with two targets | 97 | **Kept** |
| No window | 113 | The bound for any window. Reads of 4 MB: p50 43 ms against 37 |
| Reno in place of BBR, with the old window; the new one; none | 93; 117, 107; 134 | **Kept.** It gains only with the new window |
| The new window and Reno, which also ignores the credits' direction and starts wider | 107 | Kept for the sizes below. No gain shown |
| Chains that start at different slots, with BBR; with Reno | 98; 119 | **Kept** for the idle times below |
| **All that was kept**, alternating with the last two rounds of "Before" | **121, 123** | 1.5 and 1.4 times the limit, against 2.1 and 1.6 |
| 32 batches per target; also without a window, and with the next row and the rotation | 85; 129 | No gain. Helpers answered "busy" 5,390 times |
| A helper with 17 streams answers "busy" once per batch | 92, 111 | No gain: against 97 and 118 |
| A window that is cut to 16 times its use, not twice; that grows to 8 times its use | 93; 100 | No gain |
| No restarts of slow batches | 109 | No difference |

In the alternating rounds the median read of 4 MB took 58 and 43 ms against 35 and 39. **So reads pay about 5 to 20 ms.** In the first of them one gateway lost 70% of its time to its host, and its reads took up to 18 s.

**The window.** A connection's round trip was 14 ms at the median, its deviation 9 ms and its minimum 1.3. What nearly all of a process's paths had in common was below 1 ms in three samples of four.
A node's reads go to hospitals and its repair to other operators, so they share only its own uplink, and a queue there delays every path. The target of 5 ms now applies to that common delay, and 25 ms to one path's.
The price is that a read's request or an upload can wait 25 ms at a receiver's full downlink. Rejected without a build: a baseline from pauses in repair, as in LEDBAT++, because hundreds of senders would have to pause together.

Half of the traced windows belonged to the end that only sends credits. They measured delayed acknowledgements, shrank to the floor, and set the rate at which new windows start.
A new window also got that rate times its *minimum* round trip, a tenth of what it needed. Without both, the median window was 1,065 KB instead of 140 to 350.

**BBR** keeps twice the rate times the minimum round trip in flight, which is probably what jitter closes; that was not isolated. It was chosen only against random loss. Reno's rate under loss is proportional to
the packet size over the round trip, so repair keeps Reno wherever that ratio is as high as within a site. **Nothing changes for 1,500-byte packets**, and Reno for them was not measured.

**The order.** Every chain started at slot 0, whose machines never received, and were idle for 60% of the time while the others were for 10 to 30%. With rotated orders the 90th percentile of the idle time fell from 55 to 34%.

## Reads

Plain TCP took 110 to 170 ms for 16 pieces of 3.75 MB from eight machines at a time, and often 400 to 600 ms from all 16 at once. So I expected a narrower lookahead to cut the tail. **It did not.**
The variants alternated every 3 s, in three series of 200 to 560 reads each. Figures are p50; p99 in ms.

| Variant | First series | Second | Third |
|---|---|---|---|
| Unchanged | 240; 1,132 | 208; 906 | 252; 2,252 |
| One segment at a time | 318; 1,602 | | |
| Two | 258; 1,081 | 235; 950 | 280; 1,675 |
| All, whatever the link's queue | 234; 1,231 | | |
| No hedges of lagging sources | | 309; 1,061 | 308; 1,357 |
| Hedges after at most 30 ms, without a budget | | 211; 941 | 221; 1,237 |

The last row receives 12 to 14% extra bytes instead of 6, and its gain is within the noise. **The tail is the time that the hosts withhold from the gateways**, whose tunnel runs on the same cores:

| Steal time of the gateway during the read | Reads | p50; p99 |
|---|---|---|
| Up to 3% | 2,705 | 197; 535 |
| 3 to 10% | 1,799 | 240; 579 |
| 10 to 30% | 1,441 | 290 to 371; 775 to 1,134 |
| More | 922 | 590; 11,607 |

The slowest 1% had a median steal time of 57%. Serving each gateway's actual arrivals in order at its measured link rate gives 135 ms at the median and a p99 of 290 to 420, which is this network's limit.

## Above 256 machines

**Question.** At full size a read of 4 MB took twice as long as with 120 nodes. Above 256 machines this network delays a packet to a peer that has been silent for 30 s.
How much of the tail is that, and does a gateway avoid it by preferring nodes that it has just used? The smallest cluster that shows it has 252 storage machines, here with one core and one node each.

A first round trip took 24 ms, with a p99 of 57, and a later one 2.4 and 20. Each third of 24 gateways ran each variant for 80 s, without a rebuild. Figures omit the first 35 s.

| Variant | 4 MB: p50; p90; p99 | 60 MB | Verdict |
|---|---|---|---|
| Unchanged | 24; 69; 216 | 246; 508; 959 | |
| A separate latency estimate for nodes that were idle for 30 s | 22; 59; 190 | 237; 401; 750 | Not kept: its p99 was twice as long in the first 35 s, so the gain is within the noise |
| TCP keepalive after 20 s | 22; 65; 155 | 238; 400; 688 | Not kept: it also led in the first 35 s, in which it can do little, and it serves only this tunnel |

**One slow helper made a quarter of a rebuild's time.** It sent 20 MB/s where the others sent 65, and still had 32 streams when they were idle: half of the targets ended after 26 s, and the last after 34.
A target meets most helpers in one group only, so a slow chain makes its four helpers look equally slow.

## A helper reports its full link

**Question.** Does that tail end if the helper itself says so? One machine's helpers all share one link. 144 storage machines with 40 groups per node keep a target from learning its helpers' speeds.

While nearly all paths of a node have a queue, the bytes that it sends are its link's capacity, whatever its chains' other helpers do. Its [report](helper-reports.md) then includes the time that its unsent bytes need at that rate.
Rounds alternated in one build, with two helpers capped at 15 and 20 MB/s, and each replaced another operator.

| Seconds until half; 90%; all of the targets had ended | First pair | Second pair |
|---|---|---|
| Without the report | 21.4; 25.5; 26.5 | 23.0; 30.4; 32.6 |
| **With it** | 19.6; 22.6; **24.1** | 18.1; 20.5; **21.3** |

The limit was 9 to 10 s. Restarts rose from 8 to 13% of the projections to 16 to 20%, nearly all before their first byte: the targets received 1% extra bytes either way.
The rate still falls in the last third, probably because groups with a slow helper get fewer turns, and are all that is left. A helper that is slow without a queue on its link reports nothing.

**The start** was left alone. It is a chain of steps that each guard something: the check for an earlier grant, the new map, its settlement on every node's disk, and a listing from two replicas.
