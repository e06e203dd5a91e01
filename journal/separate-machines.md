# Separate machines

Current figures and their method are in [docs/capacity.md](../docs/capacity.md). The first three sections
are the first series, with 12 storage machines; the second series starts at [Scaling out](#scaling-out).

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
so the controller ([docs/repair.md](../docs/repair.md)) also paces the starts of attempts. Their number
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

The repeat of the fault list on cf2a677 is in docs/capacity.md. I interrupted the scrub after it by restarting nodes:
eight of twelve had finished, with 0 of 8,264 projections damaged. With `fstat` in place of the projection's `fsync`,
a power loss on the storage machines left acknowledged objects unreadable, and the checker failed.
