# Where the time goes at full size

**Question.** After the changes of [uneven-machines.md](uneven-machines.md) and [overload.md](overload.md), are the rebuild and the read p99 within twice their limits, and does the load that collapsed the catalog still do so?
The first and the last depend on hundreds of uneven machines. [The earlier runs](#earlier-runs) follow this one.

**Answer.** No: the rebuild took **2.4 and 2.5 times** its limit, where it took 2.75, and the read p99 **3.5 and 2.8 times** its limit. The steady rate is within 1.8 times. The catalog did not collapse. That does not prove a cure, because the old build was not run here, and [did not repeat its collapse](#third-run) on fewer machines.

## Setup

It is that of the [first run](#earlier-runs), with these differences.

| | |
|---|---|
| Build | `5203f1a3`, with default settings |
| Size | **852 nodes, not 996**: at most 500 machines were available. 426 run the nodes and 568 idle standby nodes, and 68 are gateways |
| Data and load | The same per node: 1.45 TB in 14,200 groups, and the equivalent of 71 reads and 13 uploads of 60 MB a second |
| Hosts | **Their links were a quarter faster**, so compare the ratios to the limit, not the seconds. The old build was not run on them |
| Rounds | Two, which replaced different operators. Cells with two figures give both |

| MB/s: minimum; median; maximum | Link, each way at once | Link, receiving only | Disk write | Disk read | MD5 on all cores |
|---|---|---|---|---|---|
| Storage | 124; **258**; 447, using 1.25 cores | 193; 434; 592 | 472; 2,764; 5,560 | 1,335; 3,367; 6,937 | 842; 1,322; 1,585 |
| Gateway | 147; 343; 495 | 213; 468; 641 | | | 1,559; 1,950; 2,176 |

A first round trip to a machine took 33 ms, with a p99 of 58, and a later one 2.6 and 10.

## The table

One operator's 142 nodes are killed under load, and replaced by a standby. No request failed.

| Time | First round | Second | How it is counted |
|---|---|---|---|
| **Elapsed, s** | **40.7** | **44.0** | From the kill to the status that shows the last of 368 and 387 GB: 64 and 62 MB/s per node |
| **Limit, s** | **16.8** | **17.5** | Helpers send four bytes per restored byte. The sum of their measured two-way link rates, less the reads, is 88 GB/s |
| Other limits | 12.2; 1.9; 1.2 | 13.1; 1.9; 1.2 | The targets' links; their disks; the helpers' disks |
| The same bytes at the steady rate | 30 | 31 | 12.3 and 12.4 GB/s from the second to the seventh tenth, or 87 MB/s per node. A long rebuild would approach this, by extrapolation |

| Phase: seconds until it ended | Half | 90% | Last | Of |
|---|---|---|---|---|
| Start of the cluster, to readiness | 5.4 | 5.9 | 7.0 | 1,420 nodes. The gateways needed 18 s |
| Upload of 1.45 TB | 76 | 95 | 111 | 68 gateways |
| `operator replace` | | | 0.6; 0.5 | From the kill, like the next three rows |
| First batch started | 1.1; 1.0 | 1.3; 1.2 | 1.4; 1.3 | 142 targets |
| First byte received | 1.8; 1.4 | 1.9; 1.6 | 2.2; 1.8 | The start is shorter without a change to it |
| **Last byte restored** | **34.7; 34.7** | **36.2; 37.5** | **40.7; 44.0** | The tail is 4.5 and 6.5 s, or 11 and 15% |
| Reading all 1.78 TB with two operators stopped, at the end | 133 | 148 | 165 | 68 gateways. **Every byte was right** |

| Request: p50; p99 in ms | Before the first loss | First rebuild | Before the second | Second rebuild | Requests per rebuild |
|---|---|---|---|---|---|
| Read of 4 MB | 51; 222 | 59; 312 | 38; 220 | 52; 260 | 5,433; 5,939 |
| **Read of 60 MB** | 275; 716 | **343; 1,401** | 311; 1,141 | **349; 1,074** | 2,495; 2,674 |
| Its limit: each gateway's arrivals in order, at its link's rate | | 132; **395** | | 129; **385** | |
| Those reads whose gateway had under 10% steal time | | 326; 943 | | 326; 904 | 2,088; 2,260 |
| Upload of 60 MB | 366; 1,192 | 416; 1,369 | 343; 1,061 | 448; 1,076 | 521; 565 |

| Percent of all cores' time, until 90% of the targets had ended | Targets | Helpers | Gateways | Replicas |
|---|---|---|---|---|
| Computing: Coravel in user mode | 7.5; 7.5 | 6.4; 6.3 | 3.7; 3.8 | 5.4; 5.3 |
| Coravel in the kernel: sockets and disk requests | 6.8; 6.4 | 9.6; 9.2 | 2.6; 2.6 | 3.1; 3.2 |
| Sending and receiving: the tunnel and interrupts | 37.4; 39.1 | 39.5; 39.9 | 16.0; 16.4 | 14.2; 13.7 |
| Withheld by the host (steal time) | 7.8; 8.5 | 13.1; 12.8 | 4.6; 4.4 | 6.6; 7.2 |
| Idle, waiting for the disk | 1.3; 1.1 | 0.7; 0.7 | 0.0 | 0.2; 0.2 |
| Idle, with batches that have no first block yet | 1.5; 0.8 | | | |
| **Idle, waiting for the next block from a peer** | **33.1; 29.9** | **25.3; 26.2** | 35.7; 36.2 | |
| Idle without work | 4.2; 6.2 | 4.8; 4.2 | 37.2; 36.4 | 70.3; 70.2 |
| The sampler | 0.5 | 0.7; 0.6 | 0.2 | 0.1 |

From second 8 to 28 the helpers waited for 21% of the time. The limit's own probe left 38% of their cores unused or withheld. Targets restarted 25,300 and 19,260 projections without a helper, per 103,119 and 108,183 restored,
and received 1% extra bytes.

| Why the last were last | Evidence |
|---|---|
| **A slower machine** | The last two targets of the first round lost 32% of their time to other tenants, and the last five of the second 42 to 48%. They were idle for 13 to 21%, against 40% for the median target |
| Not more work | They had 0.93 to 1.08 times the median's bytes |
| Waiting for others, secondarily | Three targets of the first round ended 2 s after the 90%, with 5% steal time and as much idle time as the median |
| The slowest 1% of the reads | Their gateways' median steal time was 52 and 25%. In the first round one gateway had 20 of the 24, which took up to 10 s |

## 12,000 uploads of 0.3 MB a second

They ran for 40 s beside the design load, once.

| | First run | Now |
|---|---|---|
| Failed uploads | 79% | **3.8%.** The sampled errors were all `SlowDown`. 18 of 497 uploads of 60 MB failed too |
| Goodput | | **11,530 a second**: all of the first 15 s, and at least 10,540 in any 5 s. The successful ones took 459 ms, with a p99 of 1.9 s |
| Time to a refusal | | Per load process, the median was 6 ms and the p99 23 ms. The longest p99 was 119 ms |
| Elections | 3 | **0**, also in all other stages after the start |
| Reads of 4 MB: p50; p99 | p50 2 s | 113; 354 ms. None failed |
| Reads of 60 MB | | 398; 1,465 ms. None failed |
| Reads of 4 MB afterwards | p50 1.4 s in the next 10 s | 36; 271 ms in the next 5 s, and 35; 218 in the following 10 |

The leader's cores were idle for 15% of the time. **This load is now about the capacity, so it does not test five times the capacity**, and I did not find why refusals began after 15 s.
In a rehearsal with 144 nodes and an earlier commit, eight gateways got 7,200 a second and accepted 2,800, without an election or a failed read.

## What stands in the way

| Obstacle | Measurement | Next step |
|---|---|---|
| The tunnel and the hosts | In the steady phase they take 60% of a helper's time, Coravel 17%, and waiting 21%. Without any wait the rate would be at most a quarter higher | Real network cards |
| The rebuild is short | The start and the end add 11 and 13 s to the steady rate's 30. Even 90% of the targets needed 2.15 times the limit | None for the start: a real rebuild lasts hours |
| A group has one target, however slow its machine | The tail above. It grows with the data | Move the last groups of a late target to those that have ended. Not built |
| Repair still yields to reads | No window was 15 to 20% faster on 62 machines, in single rounds, and slowed the reads | None: reads have priority |
| The read p99 | Gateways with steal time raise it from 0.9 s to 1.1 and 1.4 s. The rest is 2.4 times a limit in which nodes, decoding and first packets take no time. The median is 2.6 times its limit. Neither is broken down further | Lookaheads, hedges and a preference for recent nodes gained nothing measurable. Serving a gateway's reads in order was not built |

## Earlier runs

**Question.** With 996 nodes, five replicas and the design load on separate machines, how far is a rebuild from the limit of the hardware, what do the machines do meanwhile,
and why are the last targets last? What fails first beyond that load, and under a second fault?

One machine cannot answer it: its 996 nodes share 32 cores, so each gets a thirtieth of a core, and none is slower than another. The last run of this size was of release 0.1.0
([separate-machines.md](separate-machines.md)), before the data path, the store and the scheduler were rewritten. A rehearsal on 34 machines came first.

### Setup

| | |
|---|---|
| Build | `cc62329e`, which is release 0.9.0 with feature level 10. Default settings |
| Machines | 584 virtual ones on shared AMD EPYC hosts. 498 with two cores run the **996 nodes**, two of one operator each, and 664 idle standby nodes. Five replicas have four cores, and 80 gateways of two hospitals three |
| Why two nodes per machine | At most 1,000 machines were available, and the design load needs about 80 gateways on this network |
| Data | 2.6 GB per node in 16,600 groups: 1.7 TB of objects, mostly of 60 MB. **That is a 1,200th of the design's 2 PB**, so the start and the tail weigh far more than in a real rebuild |
| Network | A user-space tunnel on the machines' own cores, with a round trip of 3 ms. It delays the first packet to a peer after 30 s of silence. **It cannot carry 60 MB in 100 ms** |
| Disks | ext4 on virtual disks, with direct I/O. The hosts cache them |
| Load | Open loop (Poisson, Zipf 0.9), every byte compared: 72 reads of 60 MB and 160 of 4 MB a second, which equals 83 of 60 MB, and 15 uploads of 60 MB. Latency counts from the scheduled time |
| Method | `tests/machines`. Each machine samples `/proc` and its servers' metrics twice a second. Each figure is **one round** |

Capacity was measured without Coravel, on all machines at once. Figures are the minimum, the median and the maximum in MB/s.

| Machine | Link, each way at once | Link, receiving only | Disk write | Disk read | MD5 on all cores |
|---|---|---|---|---|---|
| Storage | 101; **206**; 355, using 1.23 cores | 166; 332; 584 | 741; 2,265; 4,467 | 643; 2,737; 6,903 | 772; 1,108; 1,433 |
| Gateway | 196; 291; 417 | 234; 423; 631 | | | 1,237; 1,649; 1,937 |

### The table

One operator's 166 nodes are killed under load, and replaced by a standby. No request failed.

| Time | Seconds | How it is counted |
|---|---|---|
| **Elapsed** | **57.8** | From the kill to the status that shows the last of 430 GB: 7.4 GB/s, or 45 MB/s per node |
| **Limit** | **21.0** | Helpers send four bytes per restored byte. The sum of their measured two-way link rates, less the reads, is 82 GB/s. So the run took **2.75 times** the limit |
| Other limits | 16.4; 2.3; 1.5 | The targets' links; their disks; the helpers' disks |
| The same bytes at the steady rate | 42 | 10.3 GB/s from second 17 to 46, which is 2.0 times the limit. A long rebuild would approach this |

| Phase: seconds until it ended | Half | 90% | Last | Of |
|---|---|---|---|---|
| Start of the cluster, to readiness | 6.8 | 8.6 | 9.1 | 1,660 nodes. The gateways needed 26 s |
| Upload of 1.7 TB | 103 | 120 | 169 | 80 gateways |
| `operator replace` | | | 1.3 | From the kill, like the next three rows |
| First batch started | 2.2 | 2.4 | 2.6 | 166 targets |
| First byte received | 3.2 | 3.6 | 4.8 | |
| **Last byte restored** | **50.1** | **52.9** | **57.8** | The tail is 4.9 s, or 8% |
| Reading all 2.2 TB with two operators stopped, after all rounds | 153 | 182 | 261 | 80 gateways. **Every byte was right** |

| Request: p50; p99 in ms | Before the loss | First 5 s | During the rebuild | Requests in the rebuild |
|---|---|---|---|---|
| Read of 4 MB | 75; 442 | 142; 610 | 82; 438 | 9,244 |
| Read of 60 MB. The median gateway's link needs 142 | 353; 1,803 | 463; 1,301 | 424; 1,586 | 4,137 |
| Upload of 60 MB | 523; 1,573 | 592; 1,653 | 516; 1,578 | 845 |

| Percent of all cores' time, until 90% of the targets had ended | Targets | Helpers | Gateways | Replicas |
|---|---|---|---|---|
| Computing: Coravel in user mode | 7.1 | 6.1 | 4.2 | 7.3 |
| Coravel in the kernel: sockets and disk requests | 6.9 | 8.6 | 2.9 | 3.4 |
| Sending and receiving: the tunnel and interrupts | 36.1 | 37.2 | 19.3, with 0.7 for the load client | 18.2 |
| Withheld by the host (steal time) | 4.4 | 8.4 | 2.5 | 1.7 |
| Idle, waiting for the disk | 1.0 | 0.7 | 0.0 | 0.8 |
| Idle, with batches that have no first block yet | 1.7 | | | |
| **Idle, waiting for the next block from a peer** | **35.5** | **31.8** | 39.1 | |
| Idle without work | 6.6 | 6.4 | 31.8 | 68.3 |
| The sampler | 0.6 | 0.7 | 0.2 | 0.2 |

The disks had a request 7% of the time. The leader alone used 2.6 of its four cores.

| Why the last were last | Evidence |
|---|---|
| **A slower machine** | The last five targets lost 22 to 35% of their time to other tenants; the median target lost 2% |
| More work, secondarily | They had 0.99 to 1.04 times the median's bytes. Several of the last 17 had about 1.06, which is sampling noise at 700 projections per node |
| Not a fault or a wait | They were idle for 19 to 29% of the time, against 46% for the median target |
| The last gateways of the upload and of the verification | They lost 16 to 42% of their time to other tenants |

**So the machines mostly waited.** The median target had 31 projections in flight, which is its full 16 batches, and each batch moved 3.9 MB/s.
The floor of the [delay window](transport.md) is 4 MB/s per connection. The rehearsal with 48 nodes had nearly the same steady rate, 70 MB/s per node against 62, so the size costs little.

### Beyond the design

| Case | Result |
|---|---|
| A second operator paused from second 3 to 18; a helper's machine at 100 Mbit/s from 29; one machine of each operator without power from 39 to 47; the leader killed at 50 | 457 GB in 87.1 s. Half ended at 58.9 s and 90% at 61.1 s. The rate stayed at 8.4 to 10.2 GB/s. **The tail of 26 s was one target's machine with 55% steal time.** One read of 21,441 requests failed, during the power loss, because its segment did not have four reachable projections. In the 4 s around the leader's loss, the median read of 4 MB took 278 ms |
| Two operators lost at once | 962 GB in 119 s, against a limit of 59. Half ended at 111 s and 90% at 115 s. No read failed. 26 uploads around the loss were refused, because four operators cannot take a write. Helpers answered "busy" to 318,000 attempts |
| Twice the load | No failure. Reads of 60 MB: p50 640 ms, p99 8.1 s |
| One object per hospital gets 20 more reads a second | No failure. Its reads: p50 521 ms, p99 13 s. This followed the previous stage without a pause |
| Four times the load, which nearly fills the gateways' links | 1.2% of the requests failed, mostly with 503. Reads of 60 MB: p50 10 s |
| 3,200 more uploads of 0.3 MB a second | No failure. p50 411 ms, p99 1.2 s |
| **12,000 of them a second** | **79% failed, the catalog changed its leader three times, and the median read of 4 MB took 2 s, and still 1.4 s in the 10 s after that load** |
| **An idle cluster** | **The leader sent 27 MB/s** |
| The first start | The catalog changed its leader four times in 21 s, while the replicas sent up to 227 MB/s each |

The nodes' data was outside the volume whose unsynced writes a power loss drops, so for them it was a kill that closes no connection.

### Second run

**Questions.** Is the delay window what the machines wait for, and what does a wider one cost the reads? Do hedges and retries cause the catalog's collapse? Both depend on queues in a network
that one machine lacks. 120 nodes and 40 gateways on 106 machines are enough to give each node the same load, and to overload the leader with uploads of 4 KB.

Its build is a later commit, which has the catalog's write buffer, with the fix below and two switches that did not land.

#### The delay window is a third of the wait

Four rebuilds of 2.2 to 2.5 GB per node, in this order. The nodes were restarted before the last three.

| Target delay of the window | MB/s per node: steady; whole | Helpers wait for a peer | Reads of 4 MB during the rebuild: p50; p99 | Before it: p50 |
|---|---|---|---|---|
| 5 ms, the default | 66; 56 | 33% | 41; 156 ms | 36 ms |
| 1 s, which is no window | 85; 74 | 23% | 53; 203 ms | 39 ms |
| 20 ms | 79; 68 | 26% | 46; 163 ms | 35 ms |
| 5 ms | 71; 58 | 33% | 39; 148 ms | 34 ms |

Without the window a rebuild is a quarter faster, and reads are a third slower. **The default stays**: reads have priority, 62 MB/s is well above the 35 that 24 hours need, and a tunnel
whose round trip varies with its CPU load is no reason to retune for real links. My guess from the 3.9 MB/s per batch was that the window caused all of the wait. It does not: the helpers still waited
for 23% of the time without it, while their steal time rose from 9 to 14%. A chain runs at the speed of the slowest of five shared machines; that this is the remainder was not isolated.

### Third run

**Question.** The second run did not collapse, but it had a newer build, half the gateways and an eighth of the nodes. Which of these made the difference? Old and new builds get the first run's
numbers of processes, on 254 machines with six nodes each, and uploads of 4 KB.

#### Fixed: the idle leader sent 27 MB/s

The rate did not fall when nodes were killed, which ruled out my first guess, the heads and hints. Each gateway received 310 KB/s. It read its hospital's access keys twice a second, and that document has each
key's secret sealed for each gateway. So the leader's traffic grew with the keys times the square of the gateways.

| Option | Outcome |
|---|---|
| Poll less often | Rejected: a revocation must take effect within a second |
| Send the known revision | Rejected: a restored catalog can have other content under the same revision |
| **Ask for the setting's digest, and fetch the setting if it differs** | Chosen. The query is as linearizable as before, and the keyring still opens the content at each poll. A change costs a second round trip |

With only reads, the leader now sends **3.0 MB/s instead of 28.2** (one run of each build; the traffic is constant). Its CPU time did not measurably change.

#### Not a gain: suppressing hedges

In the collapse all five replicas were equally busy, because a command without an answer after 200 ms is also sent to the followers, which can only redirect it. I took that for the cause.
The switch sends no hedge while the leader answers other commands. A second variant also covers queries, and backs off after a refusal. Figures are committed uploads a second, with runs alternating.

| Build | 120 nodes, 16,000 offered | 1,008 nodes, 12,000 offered | Followers idle, 1,008 nodes | Read of 4 MB, p50 |
|---|---|---|---|---|
| The first run's | | 5,366 | 37 to 60% | 322 ms |
| The newer one | 10,358; 14,101 | 7,314; 8,695; 9,652 | 28 to 48% | 153 to 247 ms |
| No hedges of commands | 11,019 | 7,608; 8,984 | 59 to 76% | 170 to 238 ms |
| The second variant | 12,283 | 8,951 | 56 to 78% | 166 ms |

It halves the followers' work and does nothing for the leader, which is the limit. It could also delay a failover, so it did not land. The newer build's gain is that of the write buffer, the digest and the other commits between them, which were not separated.

**The collapse did not recur**, with either build: no run had an election, and no read failed. So I have not shown that it is cured. The first run differed in its 0.3 MB objects, the design load
beside them, its hosts, and a tunnel that behaves differently above 256 machines. Its connections may also have lacked `TCP_NODELAY`, a fault that was found later and that both builds have.

### What stood in the way

| Obstacle | Measurement | Next step |
|---|---|---|
| The network costs more than Coravel | 37% of a helper's time, against 15% | Real network cards. The limit of 21 s is this tunnel's |
| Repair yields to a delay that it may not cause | A third of the wait, above | A window that compares the delay with that of the same path without repair |
| A group has one target, however slow its machine | One machine with 55% steal time took 87 s, while 90% had ended after 61 s | Move the last groups of a late target to those that have ended. Not built |
| Only the leader's memory limits the requests that wait for it | Beyond its capacity, the median upload took 1.7 to 5.4 s, and reads 4 to 8 times as long as before | A gateway limits its commands in flight by their latency. Not built |
| Each rebuild needs 4 s to reach its rate | 1.3 s for the command, 0.9 s to the first batch, 1 s to its first byte | None: a real rebuild lasts hours |

With 996 nodes on separate machines, each target's first byte came 1 s after its first batch, and the steady rate per node was that of 48 nodes less 12%. So the slower rebuild of release 0.9.0 with 996 processes
on one machine ([node-storms.md](node-storms.md)) is no sign of a cost that grows with the cluster. Its cause was not examined here, and release 0.8.0 was not run.
