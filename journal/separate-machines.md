# Separate machines

Current figures and their method are in [docs/reference/capacity.md](../docs/reference/capacity.md#measured-separate-machines). The first three sections
are the first series, with 12 storage machines; the second series starts at [Scaling out](#scaling-out). Both are of
release 0.1.0. The third, on the rewritten data path, starts at [Release 0.3.0](#release-030).

## Setup

Virtual machines on shared AMD EPYC hosts: one core and 4 GiB per storage node, eight cores per gateway,
and five catalog machines. Each ran one process, deployed with `trust init`, `operator enrol`,
`certificate issue` and `trust place-groups`, with host-distinct placement. For convenience the
authorities' keys were copied to every machine, which production must not do. Data was on ext4 on a
virtual disk (about 210 MB/s written, 1.2 GB/s read).

The network was a user-space tunnel that **uses the machines' own cores**, with a 2 ms round trip and
60,000-byte packets. A helper's core was 60 to 70% busy at 50 MB/s per target, with 9 to 19% steal time
in one sample. So rates are limited by the tunnel, and latencies are noisy. A healthy 60 MB read took
about 300 ms: **these links cannot carry 60 MB in 200 ms**, and 4 MB reads stand in.

Load is open-loop (Poisson, Zipf 0.9), from a generator on each gateway that checks every body. The
guests' page caches were dropped every 5 s (every second in the first run); the hosts' caches could not
be. A round runs healthy for 24 s, kills an operator, and replaces it a second later with empty nodes
on the same machines. Times are sampled every 0.2 s.

## Repair yielded only CPU time

With 12 storage machines, 30 reads of 4 MB and one of 60 MB a second, the first run raised the p99 of
4 MB reads from 74 to 198 ms. Fixed settings, one run each, showed what matters:

| Per target | MB/s | 4 MB read p50; p99, ms |
|---|---|---|
| No limit, 32 + 4 attempts | 48.7 | 90; 308 |
| 40 MB/s, 32 + 4 attempts | 37.6 | 62; 233 |
| 40 MB/s, 4 + 4 attempts, half the window | 37.8 | 48; 138 |
| 20 MB/s, 8 + 4 attempts | 19.3 | 35; 97 |

The healthy phases of the last three were invalid: the previous round's rebuild was still running.

The first design limited only bytes. The second and third rows showed that concurrency matters as much,
so the controller ([docs/internals/repair.md](../docs/internals/repair.md)) also paces the starts of attempts. Their number
then follows from the rate, the projection size and the round trip; it was about 8 per target. Lowering
only the permit count was rejected without a test: small projections need many attempts. Alternating runs,
with about 1,700 reads during each rebuild and 600 before it:

| Adaptation | MB/s per target | p99 of 4 MB reads, healthy; rebuild | Ratio | First-byte p99 | p50 |
|---|---|---|---|---|---|
| On | 40.9 | 91; 114 | 1.25 | 57; 76 | 32; 38 |
| Off | 50.5 | 61; 155 | 2.5 | 43; 98 | 31; 62 |
| On | 39.8 | 119; 148 | 1.24 | 80; 94 | 37; 48 |
| Off | 49.5 | 69; 160 | 2.3 | 45; 103 | 33; 59 |

**The ratios flatter the controller.** The healthy p99 does not depend on the setting, and happened to be
higher in its runs. Against the mean of the four, 85 ms, the ratios are 1.3 and 1.7 with it and 1.8 and 1.9
without. The median is the steadier evidence. The p99 of 60 MB reads, from about 20 and 65 samples, rose 1.6
and 1.9 times with it. The controller sat at the floor, which is 80% of what these machines can do, so
the floor decides the remaining cost. Two pairs were run, not three. Its effect on a loopback cluster was
not measured. Off, 39 and 71 attempts failed as "unreachable", against 0 and 2; they were probably copies
from the killed owners, but that was not confirmed.

## Faults under the history checker

`coravel-history record` with 8 clients and two gateways, 12 storage machines, 1,500-byte packets and
8 ms added to every packet (a round trip of about 18 ms, also between catalog replicas). **Two runs, one
seed each; neither had a violation.** The first had 4,672 reads and 1,816 acknowledged writes, and a
scrub afterwards found 0 of 5,826 projections damaged. The second had 1,017 and 446.

| Fault | Clients saw |
|---|---|
| Power loss on one operator, during writes | No failure, no gap of a second |
| Power loss on every server, within 3.5 s; restart 9 s after the first | No service for 10.4 s, nothing lost |
| One operator partitioned | No failure |
| Two operators' packets to the gateways dropped for 7 s | Writes refused. Reads had gaps of up to 2.8 s, and **some reads timed out after 10 s** although four operators were reachable. See below |
| Two replicas, a gateway and an operator against the rest | Four requests waited for the 7 s; none failed |
| One-way partitions between replicas, and from the catalog to three operators | No failure |
| One operator's disks at 20 IOPS and 2 MiB/s | No failure, no gap of a second |
| Clocks: +2 days (the leader, one operator), -30 min (a replica, one operator), +5 min (a gateway) | No failure |
| The catalog leader's disk at 20 IOPS | No failure, but **two stalls of about 3 s for reads and writes**; the same host led before and after. See below |

The power loss discards unsynced data, but any fsync there persists all renames, so it does not test
directory syncs. No planted fault confirmed that it would expose a missing fsync.

A node now gives its first 16 concurrent uploads a 5 MiB window, because 1 MiB costs four round trips per
segment ([writes.md](writes.md)). The gain is unmeasured: with 1,500-byte packets a gateway wrote only 75
to 105 MB/s before any delay was added.

## Scaling out

The authorities' keys were again copied to every machine for the rebuilds; leaf keys were generated in
place. Only the fault run exchanged signing requests. Its keyring was created elsewhere and restored.
Gateways on the storage machines did the preload: 1.5 TB in 135 s with 948 of them, and one PUT of 38,280
refused, while five machines had lost links. The 948 nodes were writable 9 s after the start.

Builds: A is 8cadcb2. B adds the two fault fixes below. C is 08b698e with the audit fix. D is ff71478 with the
pacer fix. Latencies are for 4 MB reads, healthy; rebuild.

| Machines | Build | Round | GB/s | MB/s per node | p99, ms | Failed |
|---|---|---|---|---|---|---|
| 12 | A | default | 0.095 | 47.7 | 85; 90 | 0 |
| 12 | A | no readers | 0.157 | 78.6 | | |
| 12 | A | pause | 0.076 | 37.8 | ; 171 | 0 |
| 48 | A | default | 0.305 | 38.1 | 158; 123 | 0 |
| 48 | A | no readers | 0.531 | 66.4 | | |
| 48 | A | default | 0.304 | 38.1 | 95; 117 | 0 |
| 48 | A | pause | 0.261 | 32.6 | ; 160 | 0 |
| 252 | B | default, 4 gateways | restored in 65 s, not reported in 84 | | 16,864; failed | 1,934 |
| 252 | B | no readers | 2.52 | 60.0 | | |
| 252 | B | pause, 4 gateways | unfinished at 104 s | | ; 19,292 | 1,620 |
| 252 | B | default, 11 gateways | 1.60 | 38.0 | 2,175; 5,370, or 246; 258 without one | 134 |
| 252 | C | default, 11 gateways | 1.67 | 39.7 | 4,085; 4,749, or 205; 238 without one | 156 |
| 948 | C | default | **5.39** | 34.1 | 635; 1,306 | 14 |
| 948 | C | no readers | 26 segments left at 67 s; at most 6.1 | | | |
| 948 | C | default | **5.41** | 34.3 | 1,294; 2,173 | 46 |
| 948 | C | floor of 50 MB/s | 6.24 | 39.5 | 2,102; 2,591 | 91 |
| 948 | C | pause | 3.14 | 19.8 | ; 2,593 | 169 |
| 948 | D | default | **5.85** | 37.0 | 1,544; 1,926 | 32 |
| 948 | D | no readers | 8 segments left at 79 s; at most 6.7 | | | |
| 948 | D | default, half the load | **5.93** | 37.5 | 331; 616 | 0 |

I chose 252 instead of 192 so that the cluster exceeded 256 machines, where the tunnel changes its behavior.
Copying results disturbed the second round at 948 and the healthy phase of the third. The first round of D
began 19 s after a restart of every node, which raises its healthy p99 and so **flatters its ratio**; the
ratios of C were 2.1, 1.7 and 1.2. Of three goals, the rate was met narrowly, the rate per node was missed
(78% of the smallest size, for 80%; the builds differ), and the p99 ratio was met only up to 252 machines.

### Wrong guess: gateways scale with their cores

Four gateways of eight cores got 355 MB/s each and collapsed before any rebuild, at a third of their CPU.
A machine's tunnel carries about 250 MB/s whatever its cores. Later gateways had three cores and 135 MB/s. With
948 peers even that was near the limit, and the healthy median first byte took 100 ms, against 18 at 48
machines. I did not separate the tunnel's delay for idle peers from our own TLS handshakes.

### Targets ran below their floor

At 948 machines every target's limit sat at 40 MB/s, yet the median target restored 37.4 and 38.4. An attempt
often took several hundred milliseconds to deliver its first block, and the pacers of starts and of bytes forgot
any lag beyond 250 ms. Under the adaptive limit they now keep 2 s. The median became 40.7 and 40.6, and the
attempts in flight doubled, from 11 to 21 per target. D also has 17c8a5e and 50d1450 and 25% more data per
node, so the aggregate gain of 8% is not this change's alone.

### An audit accused the replacement

In the first round at 252 the data was restored after 65 s, but the operator stayed "rebuilding". A gateway
had found a projection absent during the rebuild, waited for the other five audits over its saturated link,
and reported it after the node's watermark had passed the segment. It now checks again before it reports.
The sequence is inferred from the log and the operator's audit count; the new test fails on the old code.

### Open: the tail behind slow helpers

Without readers, 97% of the segments took 50 s and the rest over 17 s; with 160 in flight, the last 16% took
52 s. The busiest helpers' cores were full while the mean was 65%. A group's helpers are fixed, and a slow
helper that answers is never avoided, so its repairs probably accumulate in the targets' permits. Preferring the spare
to a helper that is much slower than the others is the next step. The pause round also showed up to 38
segments as unrecoverable for 100 s after the pause, while they waited for a permit. All were restored.

### Open: hedges on a saturated link

A saturated gateway started 1.5 to 2 hedges per segment read, against a budget of 0.1, because its sources
lag by more than the longest hedge delay. In a network namespace with the nodes' traffic limited to 150 MB/s,
4 readers got 131 MB/s with 0.4 hedges per segment, and 32 got 120 MB/s with 1.8. Not changed.

### Open: the first seconds after a replacement

At half the load, reads scheduled 1 to 3 s after the kill had a median of 0.4 to 0.7 s, and later ones of 84 ms.
They alone raise the ratio from 0.97 to 1.86. In those seconds every process applies the new map, and targets
open their connections and run without a limit. Which of these matters was not measured.

## The two open faults

**Reads that timed out with four operators reachable.** The one-way partition alone did not reproduce it: in three
tries the slowest read took 0.32 s. The gaps in reads were an artifact, since all closed-loop clients were
waiting for refused writes. It did reproduce when the partition directly followed that of a third operator:
three reads waited 7.3 to 7.5 s, until it ended. Their segments had five projections, three of them reachable. The
third operator lacked its own when it was asked, twice, and was never asked again. A waiting read now repeats that
request at each long hedge, and the same sequence gave 0.85 s. The first run's history is lost, so I cannot prove
that its timeouts had this cause.

**A leader with a slow disk.** Reads were the same artifact: an open-loop reader saw at most 0.67 s, because it hedges to
a follower. Writes stalled for 4.7 and 6.9 s, since a checkpoint's fsync blocks the state machine. Moving the
checkpoint aside was rejected without a test, because redb has one writer. A leader now hands over after 1 s without
applying a committed entry: one stall of 1.6 s. The regression test occupies the blocking threads; it has no slow disk.

The repeat of the fault list on cf2a677 is in docs/reference/capacity.md. I interrupted the scrub after it by restarting nodes:
eight of twelve had finished, with 0 of 8,264 projections damaged. With `fstat` in place of the projection's `fsync`,
a power loss on the storage machines left acknowledged objects unreadable, and the checker failed.

## The figures that release 0.1.0 published

### Summary: Method

| | |
|---|---|
| Machines | Virtual, on shared AMD EPYC hosts, whose speed varies by up to a factor of 2. One core and 4 GiB per storage node, three to eight cores per gateway, five catalog machines |
| Disks | ext4 on virtual disks. The guests' page caches were dropped every 5 s; the hosts' could not be |
| Network | A user-space tunnel on the machines' own cores, with a 2 ms round trip and 60,000-byte packets. It carries 220 to 320 MB/s per gateway, so **it cannot carry 60 MB in 200 ms**; 4 MB reads stand in. Above 256 machines, it also delays the first packet to a peer after 30 s of silence |
| Data | 60 MB objects, 2 to 3.3 GB per node, about 100 groups per node |
| Load | Open loop (Poisson, Zipf 0.9) over plain HTTP on each gateway, every byte checked. The full load is 83 reads and 15 writes of 60 MB a second, scaled by the machine count, plus 10 to 80 reads of 4 MB. Latency counts from the scheduled time, and a failure as infinite |
| A round | Load for 30 to 45 s, SIGKILL to one operator's nodes, and `operator replace` a second later, with empty nodes on the same machines. It ends when `status` reports the last segment |

Settings are the defaults. Each row is one round. No round had the limit on
[background disk I/O](../docs/internals/node.md), and the smaller clusters also lacked a change that raises the rate of paced targets;
the tables above have every round.

### Summary: Rebuild under load

| Storage machines | Restored | Aggregate | Per replacement node | First byte, median node | Busiest helper to the mean | Catalog leader |
|---|---|---|---|---|---|---|
| 12 | 4.1 GB in 43 s | 0.095 GB/s | 47.7 MB/s | 0.2 s | 1.12 | 0.05 cores |
| 48 | 17.6 GB in 58 s | 0.30 GB/s | 38.1 MB/s | 0.2 s | 1.11 | 0.06 cores |
| 252 | 139 GB in 83 s | 1.67 GB/s | 39.7 MB/s | 0.4 s | 1.14 | 0.27 cores |
| 948 | 507 GB in 87 s | **5.85 GB/s** | 37.0 MB/s | 1.2 s | 1.18 | 0.69 cores |
| 948, half the load | 528 GB in 89 s | 5.93 GB/s | 37.5 MB/s | 1.7 s | 1.20 | 0.80 cores |

Helpers sent 4.00 bytes per restored byte at every size. The 158 targets of the largest cluster held
6.4 to 6.9 GB/s until the first of them finished; the fullest had 8 to 9% more data than the mean, which
is sampling noise at this data size. The rate per node there is 78% of that at 12 machines, whose targets
ran above the minimum rate, and 97% of that at 48. The leader also answered three status requests a second.

| Storage machines | 4 MB reads, healthy; rebuild | First-byte p99, ms | Whole p50, ms | Whole p99, ms | Ratio | 60 MB p99, s | Failed requests |
|---|---|---|---|---|---|---|---|
| 12 | 324; 460 | 61; 74 | 31; 32 | 85; 90 | 1.06 | 0.57; 0.59 | 0 of 1,162 |
| 48 | 783; 1,186 | 63; 78 | 30; 35 | 95; 117 | 1.23 | 0.52; 0.67 | 0 of 2,821 |
| 252, ten gateways | 1,192; 3,034 | 132; 154 | 42; 45 | 205; 238 | 1.16 | 1.4; 2.0 | 0 of 8,024 |
| 948 | 1,630; 7,026 | 893; 1,254 | 219; 187 | 1,544; 1,926 | 1.25 | 10; 15 | 32 of 21,350 |
| 948, half the load | 1,704; 7,142 | 291; 582 | 93; 85 | 331; 616 | 1.86 | 1.3; 1.8 | 0 of 15,681 |

**From 252 machines on, reads miss 200 ms with or without a rebuild.** At the full load the tunnels of
the 40 gateways were nearly saturated, and the failures are 20 s timeouts on three of them. At half the
load, reads took up to 2 s in the two seconds after the replacement; after that the p99 was 320 ms.
The row for 252 omits an eleventh gateway, which lost 44% of its CPU time to other tenants: 156 of its reads
timed out. In the largest cluster, the 40 gateways were the fastest of 46.

### Summary: Rebuild without readers

| Storage machines | Aggregate | Per replacement node |
|---|---|---|
| 12 | 0.16 GB/s | 79 MB/s |
| 48 | 0.53 GB/s | 66 MB/s |
| 252 | 2.5 GB/s | 60 MB/s |
| 948 | 8.2 to 9.7 GB/s for 45 s; at most 6.7 GB/s to the last segment | at most 42 MB/s |

The slowest helpers' cores limit these rates, and the tunnel uses most of their time. A slow helper keeps its
share of the work, so the last repairs wait for it: the largest round was stopped after 79 s, with 8 of
149,000 segments left. The 11.6 GB/s of a 12-hour rebuild were not reached.

### Summary: Paused helpers

With 948 machines, the full load and `max_in_flight = 160`, all 158 nodes of a second operator got SIGSTOP for
30 s. This round used an earlier build.

| Measure | Result |
|---|---|
| Repairs in flight throughout, by the nodes' counters | at least 25,870 |
| Rate during the pause | 4.4 to 5.7 GB/s |
| Peak resident memory | 45 MB per target, 80 MB per helper |
| To the last segment | 149 s, or 3.1 GB/s; the last 16% of the segments took 52 s |
| Failed requests | 169 of 27,310, nearly all on one saturated gateway |
| Afterwards, with two operators stopped, reading only rebuilt projections | all 38,279 preloaded objects (1.5 TB) were right |

## Release 0.3.0

The method is in docs/reference/capacity.md. Three clusters of 34 machines ran side by side on different hosts, so compare
rounds within a row. Figures are MB/s per node, one round each unless several are listed.

### What each change gained

The changes are cumulative, from top to bottom.

| Build | 150 IOPS, large objects | 150 IOPS, 0.3 MB | 1 Gbit/s, an operator at a fifth |
|---|---|---|---|
| The packed store as it landed | 30, 32 | 8.7 | 31 |
| At least one disk request of read-ahead per helper stream; 1.25 MiB requests; flushes wait behind queued writes | 55 | 31 | 33 |
| Flushes start together and are not paced; small buffers are copied into one | 60 | 48 | |
| Flushes also wait for running requests | 66 | 61, also without pacing and the delay window | |
| Two packets in the smallest delay window | | 64, 66 with 24 groups per node | 51; without writes 53, 52, 51 against 58, 63, 62 stopped |
| Published: equal 3 MiB shares in place of that read-ahead; pacing floor 80, not 70 | 58, 56, 62 | 49, 49, 56 | 51, 52 against 66, 61 stopped |

Three changes share the second row and two the third, so their separate gains follow only from counters. The large objects' second to fourth rows
had 2.6 GB per node, a quarter of it in small objects, and the small objects' first two rows 1.5 GB. More data per group
raises the rate, so **the last row is not comparable with the fourth**, and I did not show that the published build is slower.
Fast disks gave 113 as the store landed, 104, 109 and 108 in the fifth row's build, and 73 in the second row's on another cluster's hosts.

**Helpers without read-ahead.** Their repair reads averaged 450 KB, and 150 KB with small objects, although a batch is
contiguous. The first five streams took all that the quota grants one operator. The simulation found the same fault at
the same time ([simulation.md](simulation.md)), and its fix was kept, because it had been tested on long links. Its
2 MiB do not fill whole requests: helpers issue 35,400 reads per 7.3 GB, against 29,000 with one request per
read-ahead, but seek less (3.0 against 3.6 per projection). Rounding the share to whole requests was not tried.

**Syncs.** A target's sync cost about five operations: two journals, because the file system is on a loop device, and their flushes. Delaying
flushes behind queued writes saved a tenth of that, because the pacer then spaced them 14 ms apart and each made
its own commit. Started together they saved another tenth. Waiting until the class is idle lowered the device's flushes
from 4,197 to 2,822 for the same data. A batch still pays about one index frame, because the target takes its 96
groups in rotation and the store indexes at 512 MiB per disk. Several consecutive batches per group would be the next step.

**Split writes.** A batch of 78 KB records is a list of buffers with 4 KiB pages, and the device takes 128 segments. Copying each request
into one huge page lowered a target's device writes from 4.2 to 2.7 per restored MB.

**Fragmented groups.** Helpers still need two device requests per read of small records. With 24 groups per node it is 1.4, so the cause is
probably the small preallocations of young groups. A full group preallocates 32 MiB.

**Later changes.** The published rounds precede the commits that made a record's commit one job and counted device time only for
transferred blocks. By the code, each of those disabled the shared flushes, so the scheduler now handles both. One round
after that, with 24 groups per node at 150 IOPS, gave 74 MB/s and a read p99 of 301 ms healthy and 248 during it, against 61 and 68 MB/s before.

### The delay window on a jittery path

Nodes at 1 Gbit/s, none slower. The tunnel's smoothed round trip was 10 to 25 ms against a minimum of 2, and repair
connections were paced at 1 to 20 MB/s on a link that was a third full.

| Window | MB/s | 4 MB read p50; p99, ms |
|---|---|---|
| As designed | 39 | 44; 223 |
| None (three of four targets recorded) | 86 | 77; 348 |
| **At least two packets** | 63 | 49; 301 |
| Not cut to twice the used size on a decrease (other hosts) | 56 | 40; 288 |
| Both | 67 | 48; 160 |
| A target delay of 15 ms (other hosts) | 72 | 51; 230 |

The minimum was below one 60,000-byte packet, whose acknowledgement the receiver delays. **That gain exists only with such packets.**
The other two changes might help real paths, but single rounds on a tunnel do not justify a weaker protection of reads.
The window also explains most of the slow operator's row: with all operators at 1 Gbit/s the rate was 63, and with one
stopped four batches bypass it. The slow operator still sent 3 to 5% of the bytes, as targets measured it again.

### Failures and open questions

- No request failed in a rebuild round, and no byte was wrong. Two runs of two power losses each lost none of 9,192 and 19,458 acknowledged
  objects. In the first, my script's unsynced PID file kept nodes from restarting. After the second, one node reconciled one group. No
  planted fault confirmed that these runs expose a missing sync.
- With 1,500-byte packets and the full load, the gateways' tunnels saturated: 26 MB/s and a read p99 of 1.9 s without loss, and 26 and 3.2 s
  with it. Neither rebuild ended within 60 s. The packet size was set on the route. The inspected sockets all used BBR.
- The healthy p99 of 4 MB reads was 135 ms in the one round of 0.2.0, and 145 to 330 here, while the median of 60 MB reads fell from
  396 ms to between 210 and 330. A large read's wider window may queue ahead of small ones in the gateway's tunnel. Not isolated.
- On a saturated link a gateway starts 0.6 to 0.8 hedges per segment and receives 10 to 12% extra bytes; 0.2.0 had 0.13 and 2%. That may be why
  reads cost more CPU time.
- Two rounds were void: a barrier in my script failed, and a test disk was too full for `operator replace`, which refused correctly.
  One catalog machine was lost during the rounds with small objects and 24 groups, without a failed request.

## The figures that releases 0.3.0 to 0.8.0 published

### Method

| | |
|---|---|
| Machines | Virtual, on shared Zen 5 hosts whose speed varies by up to a factor of 2: 24 nodes with two cores, five catalog replicas, four gateways with four cores |
| Disks | ext4 on a loop device on a virtual disk, with direct I/O. The hosts may cache it. The IOPS limit adds no seek time, and charges a sync 4 to 10 operations |
| Network | A user-space tunnel on the machines' own cores, which uses two to four times as much CPU as Coravel. The round trip is 2 ms, and packets have 60,000 bytes. A gateway gets about 300 MB/s, so **it cannot carry 60 MB in 200 ms**; 4 MB reads stand in |
| Data | 96 groups per node, with 1.8 GB of 60 and 4 MB objects, or 2.8 GB of 0.3 MB objects |
| Load | Open loop (Poisson, uniform keys), every byte checked. Each gateway gets 0.6 reads and 0.2 writes of 60 MB and five reads of 4 MB a second, a little over the design load per node. With small objects it gets ten reads and one write. Latency counts from the scheduled time |
| A round | Nodes and gateways restart, and serve for 10 to 25 s. One operator's nodes get SIGKILL, and `operator replace` names empty nodes on the same machines. The rate counts until `status` reports the last segment |

Settings are the defaults. This file has every round, and release 0.1.0 on 948
storage machines, where it rebuilt 5.85 GB/s. The figures below are those of commit `6d29e06`, before release 0.3.0. Later code was not run on separate machines.

### Rebuild under load

Each figure is one round. No request failed. A p99 of the large objects rests on 160 to 1,800 reads, so it is noisy.

| Conditions | MB/s per node | Read p99, ms: healthy | During the rebuild | Goal |
|---|---|---|---|---|
| Fast disks | 106, 104, 109 | 278, 218, 297 | 200, 245, 273 | 100: met |
| The same, release 0.2.0 | 50 | 135 | 137 | |
| 150 IOPS | 58, 56, 62 | 216, 275, 217 | 262, 246, 353 | 70: **missed**. p99 within 1.5 times: met in two rounds |
| The same, 24 groups per node | 61, 68 | 188, 225 | 248, 284 | |
| 150 IOPS, 0.3 MB objects | 49, 49, 56 | 33, 34, 159 | 156, 130, 111 | 70, and p99 within 1.5 times: **both missed** |
| Nodes at 1 Gbit/s, one operator stopped; no writes | 66, 61 | 212, 190 | 275, 214 | |
| The same, that operator at 200 Mbit/s | 51, 52 | 230, 160 | 268, 206 | 90% of the rate with it stopped: **missed**, 82% |
| 1,500-byte packets, 12 ms, CUBIC as the default; only 7.5 reads of 4 MB a second | 33, 33 | 177, 131 | 156, 144 | |
| The same, 0.1% loss | 34, 30 | 175, 178 | 180, 164 | Within 1.25 times: met |

- **The tunnel limits the rows without an IOPS limit.** Without load, fast disks rebuild at 112 MB/s, against 120 for release
  0.2.0. With 1,500-byte packets it saturates under the full load, even without loss, so those rows have a lighter one.
- **On this network reads have a longer tail than in release 0.2.0**, also without a rebuild. The cause is not known.
- **At 150 IOPS the targets' disks are full of syncs.** Half of their operations are journal writes and flushes. A group has
  only 19 to 29 MB here, so creating its files weighs far more than in a real rebuild.
- **With small objects, reads are slow until each node has begun to [pace](../docs/internals/store.md#disk-scheduler) repair.** From about 15 s after
  the replacement, the p99 was 74, 59 and 42 ms.
- **With an operator stopped, repairs are urgent**, and four batches per target run as reads, without the delay window.

### CPU time and disk operations

These are single runs on fast disks, with one kind of work at a time. CPU time is that of all Coravel processes, idle
ones included, and omits the tunnel. Reads and writes saturate the gateways' links.

| CPU-s per GB | Restored | Read | Written |
|---|---|---|---|
| Release 0.2.0 | 18.1 | 3.7 | 9.3 |
| This release | 13.6 (14.8 with 0.3 MB objects) | 4.6 | 6.6 |

The block layer's trace gives the operations, including the file system's journal and the creation of groups. A seek is
a request that starts more than 256 KiB from the end of the previous one.

| Per projection | Requests | Flushes | Seeks |
|---|---|---|---|
| 3.1 MB, uploaded (24 groups per node) | 5.4 | 2.2 | 2.5 |
| 3.1 MB, read by a gateway (24 groups per node) | 3.7 | | 1.7 |
| 3.1 MB, restored | 5.2 | 2.1 | 1.8 |
| 3.1 MB, read by a helper | 4.6 | | 3.0 |
| 78 KB, restored | 0.14 | 0.05 | 0.06 |
| 78 KB, read by a helper | 0.13 | | 0.10 |

### Power loss

All 24 nodes lost power twice, 7 s apart, while 72 clients uploaded objects of 0.3 and 20 MB. **All 19,458 acknowledged objects
read back correctly**, and the 5,342 that got 503 were absent. The simulated power loss drops unsynced pages and file system
metadata, but keeps direct writes and tears no block; the [simulated disk](../docs/internals/simulation.md#the-model) tests those.

Before that, with every operator replaced at least once and two of them stopped, all 1,040 objects of the rebuilds read back correctly.

### Faults

This run was on release 0.1.0. Twelve storage machines were deployed as in [deployment.md](../docs/guides/installation.md), with every private key of a
certificate generated where it is used. Packets had 1,500 bytes and the round trip was 18 ms. In one run of
`coravel-history record` with 16 clients, 12,627 reads and 4,906 acknowledged writes had **no violation**.

| Fault | Clients saw |
|---|---|
| Power loss on one operator | No failure, no request of a second |
| Power loss on all nodes and replicas, restart 6 s later | No service for 8 s, nothing lost |
| One operator partitioned | No failure, no request of a second |
| Then, instead, two others' packets to the gateways dropped for 7 s | Writes refused, some only after 7.6 s. No read failed; the slowest took 0.85 s |
| The leader, a replica, a gateway and an operator against the rest for 7 s | Some requests waited for the end; none failed |
| The catalog's packets to three operators dropped | No failure, no request of a second |
| One operator's disks at 20 IOPS and 2 MiB/s | No failure, no request of a second |
| The catalog leader's disk at 20 IOPS | One delay of 1.6 s for writes, until it handed over; no read of a second |
| Clocks at +2 days, -30 minutes and, on a gateway, +5 minutes | No failure, no request of a second |

A build without the fsync of projections fails the same check after a power loss. The simulated power loss
keeps renames once any file is synced, so it does not test directory syncs.

## Release 0.9.0

**Question.** Does this code sustain 70 MB/s per node for several minutes under the design load, through a helper's pause and a power loss? One machine cannot answer it:
its memory holds seconds of a rebuild, its nodes share CPUs and a page cache, and it cannot lose power. The smallest cluster that answers it has one node per operator.

**Answer: yes.** On 15 machines, b2f39b00 restored 21.3 GB in 237 s, or 90 MB/s per node, through a helper's pause of 30 s and another's kill. No request failed, and reads of 4 MB took 31 ms, with a p99 of 96.
In a short round under four times the load, all six nodes lost power for 3 s: reads got 503 for 3.3 s, and every acknowledged object was read back afterwards.
[where-the-time-goes.md](where-the-time-goes.md) has the same code with 996 nodes. The long round ran on hosts of CPU family 25 with up to 0.8 cores of steal time per node. Its first half ran at 78 MB/s.
An earlier round of 8db4ca56 on other hosts, with the same faults and a change that was later reverted, restored 19.4 GB at 144 MB/s without a failed request; its objects were not read back.
The hosts therefore matter more than any recent change, and the tunnel uses three times the CPU time of a node.

The disks were too small for two copies, so the lost node was killed and its data deleted before the round. The simulated power loss drops unsynced data only on a volume of 8 GiB, which the long
rounds exceeded: there it is a kill that closes no connection. The short round used that volume. The harness's summary needs the target's samples, so it fails for a round in which the target loses power.
