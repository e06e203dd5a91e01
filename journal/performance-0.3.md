# Figures from before release 0.3.0

These were the manual's figures, and "current" means that time. [docs/reference/performance.md](../docs/reference/performance.md) has today's.

## Method

| | |
|---|---|
| Machine | A VM with 32 vCPUs of an AMD EPYC (Zen 5), otherwise idle. Data is on **tmpfs** unless stated |
| Coravel | Commit `e785c88`: 2 nodes per operator, 4 gateways and 5 catalog replicas on loopback, with plain HTTP to clients. The current code also moves a node's large uploads to the upload threads, which costs about 0.5 CPU-s per GB written |
| Release 0.2 | Commit `82b8094`, in the same layout |
| MinIO | RELEASE.2025-01-20T14-49-07Z, six processes, 4+2, without TLS |
| Data | 400 objects of 60 MB. Restored bytes are a quarter of that, timed from the replacement to the last segment |
| Client | One independent S3 client for all three, which checks every byte. It runs on the same machine |
| Load | 83 reads (Poisson, Zipf 0.9) and 15 uploads a second, timed from the scheduled time. Throughput uses 32 closed-loop clients |

The systems ran in turn after a warm-up, and each cell lists all its runs in order. Ratios compare medians. The host is
shared, and its speed varies by a quarter: it was faster for the last runs with huge pages, and for all with 4 KiB
pages. The VM returns free memory to its host, so the first write to a tmpfs page can cost several times the usual.
Coravel's loopback sockets use Reno, which costs less CPU time than the machine's default, BBR; MinIO keeps the default.

## 60 MB objects

On a tmpfs with `huge=within_size`:

| | Coravel | Release 0.2 | MinIO | Target |
|---|---|---|---|---|
| Rebuild under load, GB/s | **0.45, 0.49, 0.64** | 1.04 | 0.63, 0.64, invalid | 5 times MinIO: missed, 0.8 times |
| Read p99 during it, ms | **173, 133, 121** | 145 | 182, 233, invalid | 100: missed. Under 200 in every run: met |
| Upload p99 during it, s | 1.43, 1.32, 0.97 | 0.28 | 0.35, 0.34, 0.23 | Under 2, none refused: met |
| Rebuild without load, GB/s | 2.56, 2.70, 2.75 | 3.38 | 1.20, 1.24, 1.58 | 4 times: missed, 2.2 times |
| CPU-s per restored GB | 9.5, 9.2, 9.2 | 7.7 | 9.4, 9.0, 7.2 | 0.56 of MinIO's: missed, 1.02 |
| CPU-s per GB read | 2.28, 1.92, 1.97 | 1.93 | 1.80, 1.72, 1.59 | 0.83: missed, 1.15 |
| CPU-s per GB written | 8.3, 6.4, 14.1 | 4.8 | 6.0, 5.6, 7.9 | 0.87: missed, 1.4 |
| GET, GB/s | 11.2, 13.3, 12.7 | 12.8 | 12.6, 13.0, 14.6 | |
| PUT, GB/s | 2.87, 3.84, 1.95 | 5.46 | 4.69, 4.92, 3.66 | |

No Coravel request failed. Its first rebuild outlasted the load by 0.2 s. MinIO refused 17 uploads of its third
preload, so reads of those objects failed; that run restored 1.05 GB/s.

With 4 KiB pages:

| | Coravel | Release 0.2 | MinIO |
|---|---|---|---|
| Rebuild under load, GB/s | **0.84, 0.77** | 1.02 | 0.31 |
| Read p99 during it, ms | **64, 70** | 147 | 151 |
| Upload p99 during it, s | 0.40, 0.56 | 0.26 | 0.33 |
| Rebuild without load, GB/s | 3.46, 3.35 | 3.22 | 0.46 |
| CPU-s per restored GB | 7.6, 7.8 | 8.2 | 8.0 |
| CPU-s per GB read | 1.74, 1.81 | 1.77 | 1.70 |
| CPU-s per GB written | 5.3, 5.5 | 4.9 | 5.1 |
| GET; PUT, GB/s | 15.0, 14.4; 4.9, 4.7 | 14.5; 5.4 | 14.5; 5.8 |

MinIO's rebuilds were unusually slow in this one run: on other days they gave 0.4 to 0.5 and 1.4 to 1.6 GB/s.

The client is not in this repository. `coravel bench rebuild` ([cli.md](../docs/reference/cli.md#bench-rebuild)) runs the same
rebuild with its own client. One run with 4 KiB pages restored 0.52 GB/s at a read p99 of 101 ms:

```sh
coravel bench rebuild --dir /dev/shm --data-size 24000000000 --gateways 4 \
    --read-rate 83.3 --write-rate 15 --rounds 1 --timeline timeline.csv
scripts/plot-timeline <timeline.csv >timeline.svg
```

![Repair rate and read latency over one rebuild](rebuild-timeline.svg)

## The limit

In the measured release, 0.3.0, repair got only the CPU time that reads and uploads left. These shares are from runs with huge pages, shortly before
the measured commit:

| Share of the machine under load | |
|---|---|
| Reads, and the nodes' receipt of uploads | 30% |
| Repair | 21% |
| Idle, although about 100 threads are runnable | 14% |
| The nodes' writes of uploads, mostly page faults in the host | 11% |
| The client and its status queries | 11% |
| Uploads at the gateways, with MD5 | 10% |
| The catalog | 3% |

| Share of a restore's CPU time | |
|---|---|
| The kernel: four TCP links, and scheduling | 34% |
| AES-GCM on those links | 15% |
| tmpfs reads and writes | 14% |
| CRC, masks and BLAKE3 | 11% |
| Mojette terms, copies, streams and the rest | 26% |

Five times MinIO's rate would take 28 cores at 9 CPU-s per GB, and the load leaves about 11.

The host's page faults explain only a part of the loss against release 0.2. With huge pages and a process that frees
touched memory as fast as tmpfs grows, Coravel restored 0.84 and 0.91 GB/s at a p99 of 92 and 77 ms, release 0.2
restored 1.09 at 123 ms, and MinIO 0.97 at 156 ms. [The journal](performance.md) has what was tried, and the
next design.

## 0.3 MB objects

One run each, with 15,000 objects and huge pages:

| Per second | Coravel | MinIO | Target |
|---|---|---|---|
| PUT | 3,321 | 2,719 | 2.5 times: missed, 1.2 times |
| GET | 8,206 | 4,328 | Twice: missed, 1.9 times |
| Repairs | 15,300 | | 10,000: met |

## Codec

One core and one cached 256 KiB stripe, in GB/s, from `cargo bench -p coravel-segment --bench stripe`. ISA-L 2.32
ran a 6x4 Cauchy matrix and a 4x4 inverse, in turn on the same core.

| | Mojette, AVX-512 | ISA-L | Ratio (goal: 2) |
|---|---|---|---|
| Encode | 32.7, 50.5, 33.0 | 17.1, 25.4, 17.3 | 1.9, 2.0, 1.9 |
| Decode | 47.7, 69.3, 47.6 | 22.5, 35.5, 21.2 | 2.1, 2.0, 2.2 |

## Other workloads

`python tests/s3/measure_operations.py` times these on a new cluster or any S3 endpoint, with closed-loop clients, and
checks the answers. Each figure is one run on an idle **Zen 3** VM, on tmpfs with 4 KiB pages. The Coravel column is from
another VM than the others, in which an earlier build was about a fifth slower, so smaller differences mean nothing.

| Per second | Clients | Coravel | `82b8094` | MinIO |
|---|---|---|---|---|
| PUT of 700 bytes | 32 | 5,006 | 3,186 | 3,886 |
| HEAD | 32 | 16,456 | 12,011 | 6,016 |
| Multipart upload of 37 MB, in 8 MiB parts | 8 | 35 | 33 | 35 |
| Its GET | 8 | 117 | 118 | 102 |
| Range of a 1.3 GB object: 20 kB | 32 | 8,817 | 6,635 | 2,324 |
| The same: 3 MB | 8 | 1,107 | 910 | 624 |
| Copy of 0.3 MB | 32 | 1,710 | 1,458 | 1,132 |
| Copy of 37 MB: whole; in parts | 8 | **40; 28** | 47; 32 | 54; 31 |
| DELETE | 32 | 4,609 | 3,675 | 2,830 |
| DeleteObjects of 400 keys | 32 | 148 | 120 | 13 |

| One client, median ms | Coravel | `82b8094` | MinIO |
|---|---|---|---|
| 0.3 MB: PUT; GET | 4.3; 1.8 | 5.0; 2.5 | 6.2; 3.9 |
| 1.3 GB: upload, one part at a time; GET | **4,686**; 648 | 3,961; 996 | 4,930; 1,908 |
| LIST: one key; 32 prefixes; 12,800 keys (mostly the client's time) | 2.2; 2.7; 1,360 | 2.9; 3.2; 1,704 | 6.0; 15.7; 2,039 |

Large copies and serial parts are slower than in `82b8094`. After overwrites and deletes that left 2.1 GB live, with a
`grace_period` of 1 s, the nodes used 3.2 bytes per live byte, and 1.92 from 8 s later on; the code itself needs about 1.55.
[The journal](workloads.md) has earlier versions' figures for HTTPS, failovers, memory and a real disk.

## Zen 3

**On 32 vCPUs of a Zen 3 the full load leaves no CPU time for a rebuild, and this version is slower than `82b8094`.**
Size such a machine for less load. The method is the same, on tmpfs with huge pages, after touching the VM's memory.
Coravel and MinIO alternated; a single figure is one run. No request failed.

| 60 MB objects | Coravel | `82b8094` | MinIO | Goal |
|---|---|---|---|---|
| Rebuild under load, GB/s | 0.19, 0.20, 0.20 | 0.32 | 0.60, 0.61, 0.60 | twice MinIO: missed, a third |
| Read p99 during it, ms | 437, 349, 433 | 377 | 224, 232, 242 | 200: missed |
| Upload p99 during it, s | 11.2, 3.6, 3.3 | 0.7 | 0.4, 0.4, 0.4 | 2: missed |
| Rebuild without load, GB/s | 1.72, 1.81, 1.75 | 2.17 | 1.25 | 4 times: missed, 1.4 |
| CPU-s per GB restored | 12.2, 11.4, 11.8 | 10.7 | 7.6 | 0.56 of MinIO's: missed |
| CPU-s per GB read | 3.57, 3.60, 3.62 | 3.04 | 2.38, 2.20, 2.34 | 0.83: missed |
| CPU-s per GB written | 8.14, 8.31, 8.51 | 7.22 | 6.53, 6.48, 6.45 | 0.87: missed |
| GET; PUT, GB/s (medians) | 6.9; 3.1 | 8.3; 3.9 | 9.8; 4.3 | |

| 0.3 MB objects, per second | Coravel | `82b8094` | MinIO | Goal |
|---|---|---|---|---|
| PUT | 3,607, 3,445, 3,589 | 3,784 | 2,562, 2,640, 2,638 | 2.5 times: missed, 1.4 |
| GET | 9,217, 9,178, 9,352 | 9,720 | 3,979, 4,116, 4,054 | |

Coravel's three rebuilds outlasted the load, so their rate under load is lower still. By calculation, the load takes
18 cores for reads, 7.5 for uploads and 3.5 for the client. [The journal](workloads.md#zen-3) has the profile.
