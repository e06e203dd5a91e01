# Figures that the manual of release 0.9.0 carried

The manual keeps only current figures. These were measured on 0.9.0 or an earlier release, and stand here as that manual gave them.
The last three sections are the earlier analyses of [the distance to the goals](distance-to-the-goal.md).

## 0.9.0 against 0.8.0 and MinIO: 60 MB objects

| | 0.9.0 | 0.8.0 | MinIO |
|---|---|---|---|
| Rebuild under load, GB/s | **0.97, 0.74, 1.03** | 0.24, 0.21, 0.29 | 0.54, 0.58, 0.62 |
| Read p50 during it, ms | 79, 86, 83 | 112, 114, 108 | 141, 133, 128 |
| Read p99 during it, ms | **121, 138, 128** | 218, 225, 222 | 251, 236, 464 |
| Upload p99 over the load's 30 s, ms | 396, 447, 446 | 1,624, 1,998, 1,353 | 383, 390, 345 |
| Rebuild without load, GB/s | 3.22, 3.02, 3.09 | 2.43, 2.32, 2.46 | 1.20, 1.24, 1.26 |
| GET, GB/s | 10.57, 10.48, 10.90 | 7.83, 7.65, 7.96 | 9.53, 9.80, 10.31 |
| PUT, GB/s | 4.06, 3.93, 4.11 | 3.41, 3.30, 3.53 | 4.22, 4.11, 4.44 |
| CPU-s per GB restored | 6.04, 6.38, 6.45 | 9.81, 10.17, 9.87 | 7.55, 7.54, 7.45 |
| CPU-s per GB read | 2.16, 2.14, 2.14 | 3.07, 3.10, 3.04 | 2.35, 2.26, 2.19 |
| CPU-s per GB written | 6.26, 6.23, 6.37 | 7.14, 7.17, 6.99 | 6.49, 6.49, 6.21 |

No request failed, and the load outlasted every rebuild. That of 0.9.0 takes 4 to 6 s, so its read p99 rests on 350 to 500 reads.

**On tmpfs every page is resident, so reads and repair helpers use the page-cache path. A cold rebuild on real disks uses direct I/O**,
and does not get that path's gain over 0.8.0. The journal has a comparison on ext4.

## 0.3 MB objects

| | 0.9.0 | 0.8.0 | MinIO |
|---|---|---|---|
| PUT per second | 3,774, **2,663**, 3,676, 3,811, 3,745 | 3,829, 3,757, 3,774, 3,760, 3,719 | 2,728, 2,744, 2,770, 2,725, 2,763 |
| GET per second | 10,880, 10,407, 10,553, 11,079, 10,737 | 9,780, 9,849, 9,868, 9,890, 9,763 | 4,205, 4,155, 4,235, 4,206, 4,222 |
| CPU-s per GB written | 19.7, 19.6, 19.8, 19.8, 19.5 | 20.3, 20.5, 20.6, 20.9, 20.5 | 30.9, 30.6, 30.5, 30.8, 30.6 |
| CPU-s per GB read | 6.59, 6.63, 6.62, 6.49, 6.57 | 7.94, 7.92, 7.95, 7.93, 7.96 | 20.8, 21.2, 20.8, 20.7, 20.9 |

No request failed. The second PUT run of 0.9.0 took 1.6 s longer than the median at the same CPU time, for an unknown reason.
sealed-names.md has the same workload in a sealed bucket.

## Method

| | |
|---|---|
| Machine | An otherwise idle VM with 32 vCPUs of an AMD EPYC (Zen 3), 128 GiB and Linux 6.18, on a shared host. Each object size had its own VM |
| Storage | **tmpfs** with `huge=within_size`, after touching the VM's memory |
| Coravel | 0.9.0 is commit `14275d1b`, and 0.8.0 is `714ea9d8`. 2 nodes per operator, 4 gateways without their cache, and 5 catalog replicas on loopback, with plain HTTP to clients. Its loopback sockets use Reno |
| MinIO | RELEASE.2025-01-20T14-49-07Z, six processes, 4+2, without TLS |
| Data | 300 objects of 60 MB, or 15,000 of 0.3 MB |
| Rebuild | Restored bytes are a quarter of the data. Coravel is timed from the replacement command, and MinIO from its first healed shard |
| Client | One independent S3 client for all three, which checks every byte. It runs on the same machine, and is not in the CPU figures |
| Load | 83 reads (Zipf 0.9) and 15 uploads a second for 30 s, with Poisson arrivals, timed from the scheduled time |
| GET, PUT | 32 closed-loop clients. They also give the CPU time per GB read and written; that per GB restored is from the rebuild without load |
| Order | The systems alternated without a warm-up, each run on a new cluster |

## Repair

### Slow helpers

These are simulated: two nodes per operator on 500 Mbit/s links, with readers. A slow party has a fifth of
that speed. A rebuild lasts 4 to 5 s, so it includes the time to find the slow party.

    coravel-simulation table slow-node    # also slow-operator and slow-previous-owner

| Slow party | MB/s per node: stopped; slow | Rate, slow to stopped | Read p99, slow to stopped |
|---|---|---|---|
| One node | 37.1; 42.8 | 1.15 | 1.14 |
| One operator | 40.8; 36.6 | 0.90 | 0.72 |
| The previous owner | 42.1; 40.7 | 0.97 | 0.83 |

At round trips of 1 ms the first batch starts 3 ms after the replacement. At 5 to 20 ms the status shows the end
of a rebuild 27 ms after its last batch.

### Paused helpers

    cargo test -p coravel-cluster-tests --test stress -- pauses --nocapture

Two targets hold 525 repairs of 96 KiB in flight, each in its own chain, while helpers get SIGSTOP. This is one run
of a development build on tmpfs and loopback, on 32 cores at a load of 80 to 100. Times are from the signal.

| Paused | Attempts restarted | First block | Every repair with four helpers has a block | Last of them committed |
|---|---|---|---|---|
| One node | 212 | 1.1 s | 1.6 s | 3.8 s |
| Three nodes of two operators | 573 | 1.1 s | 3.7 s | 5.7 s |
| One operator | 420 | 1.0 s | 1.6 s | 3.3 s |

The 280 repairs that were left with three helpers all have a block 0.85 s after SIGCONT. Helpers have no stream
left within 0.2 s after the targets are killed, and 1.2 s after they are paused. No node exceeds 75 MiB.

    cargo test --release -p coravel-cluster-tests --test stress -- --ignored twenty --nocapture

This holds 21,000 repairs of 96 KiB on 24 targets and 120 helpers, through pauses of 30 s. It needs 15 GB of tmpfs.
The figures are from one run on tmpfs and loopback, whose 144 nodes saturate 32 cores. Second figures are from a
run of the last two rows alone.

| Paused | Repairs affected | First block | Last commit | Commits a second, from 3 s on | Largest node |
|---|---|---|---|---|---|
| One node | 877 | 0.8 s | 2.2 s | | 96 MiB |
| Three nodes of two operators | 2,600 | 0.8 s | 3.3 s | | 96 MiB |
| One operator | 21,000 | 0.8; 0.9 s | 12.2; 13.0 s | 2,070 | 140; 149 MiB |
| The same operator killed instead | 21,000 | | 9.9; 10.1 s | 2,227 | |

So from 3 s after a pause the rate, measured in the second run only, is 93% of that with the operator stopped. The 89 repairs
that were left with three helpers all have a block 0.2 s after SIGCONT.

Larger projections cost more. With 1,050 repairs of 1 MiB in default stripes on two targets, a repair takes 2.1 to 2.9 MiB (one run):
the projection at its target, and up to 0.5 MiB at each helper. The long test
`repairs_of_default_stripes_survive_paused_helpers` raises `max_buffer_bytes`, and fails above 4.5 MiB. Its last assertion allows 1 MiB, and is **expected to fail**.

    cargo test -p coravel-cluster-tests --test stress -- --ignored with_default_settings --nocapture

With default settings the memory is bounded per node, whatever the backlog. These tests restore it on two targets, while three nodes of two operators
pause for 30 s, and fail above 256 MiB. The figures are from one run of a development build on tmpfs and loopback, on 24 cores at a load above 250.

| Backlog | Segments with four helpers, stored after SIGSTOP | The others, after SIGCONT | Largest node |
|---|---|---|---|
| 189 full segments | 3.2 s | 1.2 s | 180 MiB |
| 21,000 segments of 160 KiB | 4.0 s | 2.3 s | 107 MiB |

### 996 nodes on one machine

The cluster stores 2,000 objects of 1 MB on tmpfs. One gateway gets 83 reads a second on a fixed schedule, for 12 s around the replacement of an operator.
The ranges cover three runs on an idle VM with 32 vCPUs of a Zen 3, as root. No request failed. `thousand_nodes_rebuild_an_operator_and_restart` (long) runs a similar load.

| Measure | 32 cores | Confined to 8 cores |
|---|---|---|
| Read p50, with the rebuild | 3 to 4 ms | 5 to 7 ms |
| Read p99, with the rebuild | 38 to 55 ms | 149 to 252 ms |
| Rebuild | 3 s | 10 to 11 s |
| Start of the cluster; of 166 standby nodes | 3.7 to 3.9 s; 2.1 to 2.4 s | |
| Idle: all nodes; the catalog | 1.5 to 1.6 cores; 1.1 cores | |

## Simulated scenarios

Every figure below is **simulated**, with seed 1, at commit 43caccb. Each operator has two nodes, and sites are 5 to 20 ms apart.
No read failed.

| Scenario | Condition | Rebuild, MB/s per node | Read p99, ms | Target |
|---|---|---|---|---|
| `slow-node` | 500 Mbit/s, 16 MB objects; one helper stopped; at a fifth | 34.4; 35.2 (1.02 times) | 815; 436 | 0.9 times the rate, 1.25 times the p99 |
| `slow-operator` | An operator stopped; at a fifth; paused | 35.8; 36.7 (1.03); 32.8 (0.92) | 981; 429; 852 | The same |
| `slow-previous-owner` | The previous owner stopped; at a fifth | 43.5; 40.2 (0.92) | 339; 306 | The same |
| `paused-operator` | 10 Gbit/s, 60 MB; healthy; paused; paused just after an outage | | 140; 166 (1.18); 142 (1.01) | 1.25 times |
| `rebuild` | 10 Gbit/s, 60 MB; no rebuild; a rebuild of 0.7 s, with eight gateways | 267 | 140; 118 | Under 200 ms |
| `iops` | 150 IOPS and 180 MB/s; 0.3 MB; 60 MB objects | 72; 66 | 89 (32 reads); 139 (3 reads) | 35 MB/s |

Real processes on one idle machine confirm the latency, with 5 to 20 ms added by proxies that limit no bandwidth. In one run on tmpfs, at eight
60 MB reads a second, the p99 was 138 ms, and 184 ms with the nearest operator paused. The slowest of seven reads during a rebuild took 135 ms.
The command is `cargo test -p coravel-cluster-tests --test stress -- --ignored --nocapture distant`, with `CORAVEL_BINARY` set to a release build.

| `round-trips`, median and maximum of eight reads | Manifest not cached | Cached | Target |
|---|---|---|---|
| 60 MB | 4.0, 4.5 | 2.3, 3.0 | 3 |
| 0.3 MB | 3.0, 3.6 | 2.0, 2.9 | Cached: 1, plus the catalog's quorum |

A read without a cached manifest misses its target, because the lookup and its quorum take two round trips before any node is asked.
A p99 of about 200 reads is the third-slowest one, so the two p99 of `rebuild` do not differ significantly. With a helper stopped,
segments have four projections, and their repairs compete with reads as equals.

## Simulated hard disks

No real hard disk was measured. The simulated disk takes 8 ms per seek and per flush, transfers 180 MB/s, and has no cache and no file system journal.

```sh
coravel-simulation measure rebuild --disk-seek-time 8ms --disk-mb 180 --disk-iops 10000 --gateway-mbit 25000 \
    --min-round-trip 5ms --max-round-trip 10ms --nodes-per-operator 3 --gateways 3 --groups 36 \
    --objects 72 --read-rate 1.38 --write-rate 0.25 --min-reads 1
```

With as many gateways as nodes per operator, these rates give each disk its load in an operator of 60. Each row is one seed, and needs up to 10 GB of memory.
The rebuilds last seconds, so the steady rate is the one to extrapolate from. Groups have at most 135 MB per node.

| Further options | Steady MB/s per disk | Whole rebuild | Reads | p50; p99, ms |
|---|---|---|---|---|
| None | 127 | 87 | 17 | |
| `--nodes-per-operator 1 --gateways 1 --groups 8` | 131 | 117 | 12 | |
| `--nodes-per-operator 8 --gateways 8 --groups 64 --write-rate 0 --min-reads 400` | 112 | 67 | 415 | 89; 153 |
| `--object-size 300000 --objects 13000`, a 200th of the load in bytes | 141 | 83 | 17 | |
| The same with `--study-size 200 --write-rate 0` | **65** | 44 | 29 studies | 460; 933 |
| The same with `--study-size 200` | **25** | 27 | 39 studies | 554; 1,188 |

A study is 200 consecutive uploads, read 32 at a time. These groups hold only 27 MB per node, so most of their data is in shortened runs.
The two study rows precede the last tuning. With it and with the full runs of a large cluster, three seeds of the last row gave 45 to 58 MB/s.

## Separate machines

The harness ran on 15 virtual machines with shared AMD EPYC hosts, whose speed varies by up to a factor of 2: six nodes with two cores and ext4 on a virtual
disk, five replicas and three gateways. The hosts may cache the disks. The network is a user-space tunnel on the machines' own cores, with a round trip of 2 ms and packets of
60,000 bytes. It cannot carry 60 MB in 200 ms, so reads of 4 MB make up most of the design load per node. Settings are the defaults, and this is one round of commit `b2f39b0`.

| One lost operator. One helper pauses for 30 s, and later another is killed for 10 s | |
|---|---|
| Restored | 21.3 GB in 237 s: **90 MB/s per node** (goal: 70), and 122 during the pause |
| Reads of 4 MB: p50; p99 | 31; 96 ms, from 1,400 reads |
| Reads; uploads of 60 MB: the slowest | 459; 567 ms, from 24 and 22 requests |
| Failed requests | 0 |
| A node's CPU time; peak memory | 0.2 cores; 291 MB |

In another round, under four times that load, all six nodes lost power for 3 s in the middle of a rebuild of 3.3 GB. Reads got 503 for 3.3 s, and the rebuild ended after 47 s in all.
That power loss drops unsynced pages, but keeps direct writes and tears no block; the simulated disk tests those.
After each round, every acknowledged object was read back correctly with two other operators stopped.

The journal has earlier releases on up to 948 storage machines, under IOPS limits, packet loss and other faults.

## Metadata

```sh
cargo bench -p coravel-catalog-state --bench metadata_scale -- --directory DIR --object-count 33000000 --skip-import
```

This drives the catalog's state machine without Raft, on tmpfs, on a busy 32-core machine. Space ran out at
**30.9 million objects** of four segments. catalog.md has the figures with Raft.
The sizes here are of format version 1; at 100,000 objects, version 2 is 9 to 11% larger.

| Measure | Result |
|---|---|
| Size | 39 GB: 1,263 bytes per object, 315 per segment |
| Lookup p99 | 80 to 89 µs |
| Commits per second, in batches of 256 | 5,200 to 5,600; 12,200 with one segment |
| Opening after a crash, without the log's replay | 13 ms |
| `operator replace`; a node's first index page | 28 ms; 11 ms |
| Export | 110 s |

A node with 2 million files, nine tenths of them empty, was ready 93 to 148 ms after a restart, in 18 MB.

### Extrapolated

| | 33 million objects | 330 million |
|---|---|---|
| State, uploaded whole; in 8 parts | 42 GB; 70 GB | 420 GB; 700 GB |

The size per object was the same at 1 and 30.9 million.

### Refill and scrubs

A development cluster on tmpfs and 8 cores of a Zen 5 stores objects of 100 bytes. The ranges cover three runs. A follower is wiped under 1,000 overwrites
a second, with `storage.retained_log_bytes` at 256 KiB, and its refill lasts from its start until it is ready.

| | 30,000 objects | 300,000 | 330 million, **extrapolated** linearly |
|---|---|---|---|
| State file | 18 MB | 143 MB | 250 GB, at the 760 bytes of an object with longer names |
| Refill, by one snapshot | 0.36 to 0.48 s | 0.82 to 1.12 s | 24 to 33 min, by bytes |
| A replica's restart and first scrub: CPU time | 0.14 to 0.16 s | 1.3 to 1.5 s | 23 to 27 min |
| The same: duration at the default pace | 0.73 to 0.85 s | 10.0 to 10.1 s | Paced to 1 h for the rows, and 6 h for the device |
| `scrub start --wait`, one node per operator | 1.4 to 1.5 s | 9.0 to 11.4 s | 2.8 to 3.5 h of CPU-bound work, divided by an operator's nodes; the nodes' disks set the real period |

The extrapolation assumes that the disks and the link sustain 130 to 175 MB/s, and that a state beyond the memory is no slower to read. With four runnable
threads per core, the larger refill took 2.3 to 6.1 s, which extrapolates to over an hour. With objects of 60 MB, the state and the refill are 1.7 to 2.8 times as large.

## Catalog with Raft

Five processes on a 32-core VM with data on tmpfs, at a load average above 60.
A put is one position query and one commit. Ranges cover three runs.

| | Result |
|---|---|
| 10,000 puts/s | p50 6 to 12 ms; 2.0 to 2.6 cores on the leader |
| Most puts | 16,000 to 19,000/s |
| 20,000 lookups/s | p50 1.2 to 1.5 ms; 1.3 to 1.8 cores on the leader |
| A lookup after the leader is killed or paused | 0.48 to 0.58 s |
| 996 simulated idle nodes (one run) | 0.43 cores on the leader |

```sh
TMPDIR=/dev/shm cargo bench -p coravel-catalog --bench replication
TMPDIR=/dev/shm cargo bench -p coravel-catalog --bench replication -- nodes
```

## Admission

`tests/s3/measure_admission.py` on an idle Zen 3 VM, on tmpfs and loopback, one run each.

| GETs from a gateway with one core | Goodput at 1.5; 5 times its capacity | Refusal p99, ms | Normal again after, s |
|---|---|---|---|
| 4 KiB | 69%; 53% | 4,497; 19,850 | 2.3; over 6 |
| 0.3 MB | 94%; 50% | 8; 18,598 | 0; over 6 |

The goals are 90%, 100 ms and 2 s, and only 0.3 MB at 1.5 times meets all three. With 4 KiB at 5 times, half of the requests
timed out in the client, whose latency includes its wait for one of 6,000 connections. The gateway stayed ready, and another key had no error, at a p99 of 53 ms to 2.3 s.

| Beside 500 slow uploads and 5,000 slow downloads | p99 before, ms | During |
|---|---|---|
| Another key: 1 KiB GET; 1 KiB PUT | 8; 15 | 8; 13 |
| Another key: 60 MB GET, the slowest of 32 | 71 | 203 |
| Another hospital: 4 MB GET | 13 | 11 |

None of these failed. About 2,000 attempts of the slow downloads failed and were retried.

## Cache

One gateway and 12 nodes on 8 vCPUs of a Zen 5, loopback, 24 objects of 60 MB, every byte checked, one run each. The cache's directory was on tmpfs,
so its row shows the cost of that path and not a disk's speed. No slow link was measured.

| Source | GB/s, 16 clients | CPU-s per GB, all processes | Median at 10 reads a second, ms |
|---|---|---|---|
| Nodes | 4.9 | 1.30 | 29 |
| Memory | 15.8 | 0.29 | 22 |
| Directory | 7.2 | 0.73 | 40 |

## Sealed names

With 0.3 MB objects, sealing costs 4% of the PUT rate and nothing measurable of the GET rate. These five runs alternated with
those of a plain bucket, by the same method: a release build on an idle 32-core Zen 3 with tmpfs.

| | Sealed | Median: sealed; plain |
|---|---|---|
| PUT per second | 3,605, 3,594, 3,569, 3,612, 3,596 | 3,596; 3,745 |
| GET per second | 10,890, 10,839, 10,602, 10,865, 11,032 | 10,865; 10,737 |
| CPU-s per GB written | 20.5, 20.6, 20.2, 20.6, 20.3 | 20.5; 19.7 |
| CPU-s per GB read | 6.61, 6.64, 6.69, 6.61, 6.53 | 6.61; 6.59 |

The index's figures are from `tests/s3/measure_sealed_names.py --key-count N`: a **debug** build over loopback and tmpfs, on an overloaded 32-core VM (load average 120 to 200), so the times are upper bounds.
The keys have 40 bytes and are delete markers, listed by ListObjectVersions. Each cell covers three starts.

| One bucket | 100,000 keys | 1 million keys |
|---|---|---|
| From the gateway's start to its readiness | 0.2 to 0.3 s | 0.2 s |
| To its first listing, with the index file | 0.2 s | 0.3 s |
| The same, without the file | 0.5 to 0.7 s | 4.7 to 5.5 s |
| The gateway's peak memory, with; without the file | 49; 60 MB | 106; 176 MB |
| The file | 5 MB | 91 MB |
| Listing of one key, median | 2.3 to 4.9 ms | 3.3 to 3.9 ms |
| Listing of 1,000 keys, median | 24 to 51 ms | 30 to 40 ms |

The index takes at most 64 MiB of cache, and a scan as much again. From about 9 million keys a scan outlasts a listing's 45 s (extrapolated),
which is why sealed names are not the default.

## Repair on a throttled volume

| 150 IOPS, three 4.2 MB reads a second | Repair, MB/s | Read p50 | p95 | p99, ms |
|---|---|---|---|---|
| No repair | | 2.9 | 4.1 | 7.1 |
| Repair, two runs | 127, 129 | 2.8, 2.6 | 6.2, 5.6 | 51, 27 |

These are 150 s runs with 1 MiB requests, on ext4 on a loop device under the kernel's `blkio` throttle, on a busy machine. They include
the stalls that start the pacing. No spinning disk was measured.

```sh
cargo run --release -p coravel-disk --example disk_benchmark -- DIRECTORY --seconds 150 --reads-per-second 3
```

## Start of a large store

With 40 million projections the first answer came after 0.3 s and all groups were loaded after 5.2 s, with a peak of 961 MB
resident. That is one run on a busy 32-core VM with a virtual disk, and the extents were sparse.

```sh
cargo run --release -p coravel-store --example measure_store -- DIRECTORY load 40000000
```

## Links

```
cargo run --release -p coravel-transport --example link_benchmark -- chain   # or pair, fan-in
cargo run --release -p coravel-transport --example loopback_baseline         # TCP, tokio-rustls
cargo run --release -p coravel-transport --example link_priority             # reads beside repair or uploads
cargo run --release -p coravel-transport --example many_peers                # connections at 996 nodes
```

CPU seconds per GB and link, for both ends, with 256 KiB messages. Each is the range of three or six runs on the
loopback interface of a busy 32-core AMD Zen 5 VM.

| Arguments of `link_benchmark`, or baseline | CPU-s per GB |
|---|---|
| TCP baseline | 0.36 to 0.40 |
| tokio-rustls baseline | 0.73 to 0.83 |
| `pair --concurrency 1 --thread-count 1 --message-count 256` | 0.54 to 0.70 |
| `chain` | 0.77 to 0.87 |
| `fan-in` | 0.81 to 0.91 |

## Compatibility

Release 0.9.0 passed 452 of the 791 cases of ceph/s3-tests that are not skipped, and 0.8.0 passed 402.

## The CPU budget of 0.9.0

Cores during the loaded rebuild, user plus system, in three alternating runs on tmpfs. Only each run's eight largest classes were recorded.

| Thread class | 0.9.0 | 0.8.0 |
|---|---|---|
| Repair: nodes' background threads | 6.0, 4.9, 6.7 | 1.8, 1.7, 2.3 |
| Reads: gateways' foreground threads | 6.0, 6.4, 6.1 | 7.7, 7.7, 7.8 |
| Reads: nodes' foreground threads | 4.0, 4.2, 4.0 | 5.4, 5.4, 5.4 |
| Reads: nodes' disk threads | under 0.8 | 1.5, 1.6, 1.6 |
| Uploads: gateways | 2.5, 2.6, 2.7 | 3.2, 3.3, 3.0 |
| Uploads: MD5 | 1.2, 1.2, 1.2 | 0.9, 0.8, 0.9 |
| Uploads: nodes | 1.2, 1.2, 1.3 | 1.4, 1.4, 1.3 |
| Writes: nodes' disk threads | 0.6, 0.6, 0.7 | under 0.9 |
| Catalog | 0.9, 0.9, 0.9 | 0.9, 0.9, 0.9 |
| The client and everything else, by subtraction | 4.2, 4.6, 4.0 | 5.5, 5.5, 5.2 |
| Idle | 5.3, 5.4, 4.3 | 3.7, 3.8, 3.5 |
| Restored, GB/s | 0.97, 0.74, 1.03 | 0.24, 0.21, 0.29 |
| The vCPUs' wait for the host in the whole run, s (0.9.0's includes MinIO's run) | 36, 32, 5 | 15, 25, 5 |

Reads fell from 14.6 cores to about 10, and repair took the difference. A restored GB also fell from 9.9 CPU-s to 6.4.
Much of both is the [page cache](page-cache.md), which on tmpfs serves every read. A cold rebuild on disks uses direct I/O.

## The analysis of 0.8.0, which led to the page cache

CPU-s per GB by thread class, user + system, medians of three alternating closed-loop runs on tmpfs. be71e9e restored 0.6 GB/s under load.

| | be71e9e | ebb8422a |
|---|---|---|
| Read: gateway | 0.55 + 0.82 | 0.60 + 0.93 |
| Read: node's runtime threads | 0.32 + 0.75 | 0.47 + 0.63 |
| Read: node's disk threads | none | 0.01 + 0.32 |
| Restore: repair threads | 3.76 + 3.90 | 3.78 + 3.90 |
| Restore: disk threads | 0.28 | 1.54 |
| Write: gateway's upload threads | 2.29 + 1.44 | 2.07 + 1.65 |
| Write: node's upload threads | 1.10 + 0.67 | 0.70 + 0.70 |

Most of the gap is in the disk threads. be71e9e copies small pieces from tmpfs on the thread that sends them, while this code fills a 4 MiB buffer
that is cold when another thread reads it. That branch never runs on a disk, so it was not ported. Cheaper ciphers and checksums changed little,
and 17 combinations of window, read and socket sizes gained nothing beyond the noise of 5%. That memory traffic is the limit remains a hypothesis.

## The figures published with 0.8.0

Three alternating runs without a warm-up, on an idle VM with 32 vCPUs of an AMD EPYC (Zen 3), with 300 objects of 60 MB on a tmpfs
with huge pages. The layout and the load are those of [the method](performance-0.3.md#method), from an independent open-loop S3 client, without the gateway cache.
The load [saturates such a machine](performance-0.3.md#zen-3). The first rebuild of 0.6.0 outlasted its 30 s, so that rate is overstated.

| | Commit `ed00596` | Release 0.6.0 | MinIO, without TLS |
|---|---|---|---|
| Rebuild under load, GB/s | 0.19, 0.24, 0.22 | 0.15, 0.17, 0.17 | 0.57, 0.57, 0.56 |
| Read p99 during it, ms | 311, 220, 202 | 682, 646, 506 | 236, 334, 382 |
| Upload p99, s | 3.3, 2.2, 1.8 | 16, 15, 15 | 0.39, 0.40, 0.41 |
| Failed requests | 0, 0, 0 | 29, 9, 10 | 0, 0, 0 |
| Rebuild without load, GB/s | 2.26, 2.40, 2.29 | 1.99, 1.99, 1.98 | 1.25, 1.26, 1.27 |
| CPU-s per GB restored; read; written, medians | 10.5; 3.11; 7.3 | 12.6; 3.51; 8.9 | 7.4; 2.23; 6.4 |
