# Separate machines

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
| Two operators' packets to the gateways dropped for 7 s | Writes refused. Reads had gaps of up to 2.8 s, and **some reads timed out after 10 s** although four operators were reachable. Not root-caused |
| Two replicas, a gateway and an operator against the rest | Four requests waited for the 7 s; none failed |
| One-way partitions between replicas, and from the catalog to three operators | No failure |
| One operator's disks at 20 IOPS and 2 MiB/s | No failure, no gap of a second |
| Clocks: +2 days (the leader, one operator), -30 min (a replica, one operator), +5 min (a gateway) | No failure |
| The catalog leader's disk at 20 IOPS | No failure, but **two stalls of about 3 s for reads and writes**; the same host led before and after. Not root-caused |

The power loss discards unsynced data, but any fsync there persists all renames, so it does not test
directory syncs. No planted fault confirmed that it would expose a missing fsync.

A node now gives its first 16 concurrent uploads a 5 MiB window, because 1 MiB costs four round trips per
segment ([writes.md](writes.md)). The gain is unmeasured: with 1,500-byte packets a gateway wrote only 75
to 105 MB/s before any delay was added.
