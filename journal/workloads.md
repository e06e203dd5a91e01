# Workloads other than the main job

12 nodes on a 32-core VM, confined to 20 cores that other work shared; tmpfs unless stated. Each figure
is **one run of a few seconds**, so a p99 of under 100 requests is the maximum. No request failed.
"Before" rows predate the changes in [small-objects.md](small-objects.md); no row includes the adaptive
repair rate. No change was made for any of these workloads.

| Workload | Result | Load average |
|---|---|---|
| 60 MB GET at 15/s, one gateway: alone, beside a 2.5 GB PUT, beside three 2.5 GB GETs (before) | p50 41, 47, 56 ms; slowest of 66: 59, 75, 76 ms | 18 |
| 100 KB GET at 200/s in the same runs | p50 1.9, 2.3, 4.0 ms; p99 17, 12, 17 ms | 18 |
| boto3 `upload_file`, `download_file`, 60 MB (before) | p50 153, 160 ms; 7.1, 2.1 CPU-s per GB | 16 |
| 64 KiB range; one-key LIST; one client (before) | p50 1.45, 0.78 ms; p99 2.3, 1.3 ms | 16 |
| HTTP, HTTPS: CPU-s per GB of 60 MB objects | PUT 6.86, 7.37; GET 2.11, 2.37 | 21 to 24 |
| Catalog leader killed, paused, under 1,000 small and 20 large GET/s and 200 PUT/s | Slowest 0.3 MB GET 626, 597 ms; 60 MB GET 820, 735 ms | 22 |
| Gateway peak RSS after a 60 MB object, then a 2.5 GB one (before) | 129, 169 MB | 21 |
| Replacement node's peak RSS with 5,000 and 50,000 segments to restore | 24, 29 MB | 194, 499 |
| Disk, 0.3 MB: PUT, cold GET, cold repair (before) | 962, 3,769, 1,176 per second | 22 |
| Disk, 60 MB, cold: one reader; 16 readers | p50 136 ms; 1,682 MB/s | 134 |
| Disk, cold rebuild: alone, with 6 GET/s, with a burst from 16 readers | 103, 81, 57 MB/s; slowest read 448 ms, 1,217 ms | 125 to 158 |

## The worst gap: a real disk

All 12 nodes shared one virtual disk, ext4 without a journal. "Cold" means that the projection files were
evicted from the guest's page cache; the host may have cached them.

Small PUTs ran at 5,800 projection commits a second, with two fsyncs each. Group commit was not built:
`syncfs` would also wait for every large upload's dirty pages, and packing changes the stored format.

Beside 16 readers the rebuild ran below its two nodes' floor of 80 MB/s. Other work used 19 of the 20
cores, so this run cannot separate the disk from the CPU. It needs repeating on an idle machine.

## A silent operator

Slowest request in ms, under 20 and 300 GET/s and 3 and 100 PUT/s, at a load average near 20:

| One operator | 60 MB GET | 60 MB PUT | 0.3 MB GET | 0.3 MB PUT |
|---|---|---|---|---|
| Healthy | 69.8 | 124.3 | 21.2 | 10.9 |
| Killed | 81.3 | 148.9 | 24.6 | 16.5 |
| Paused | 61.1 | 120.7 | 18.3 | 13.1 |

An earlier run beside a compilation gave 975 ms killed and 691 ms paused for the 60 MB GET.

## Beside MinIO

`tests/s3/measure_operations.py` was written after the packed store; [performance-0.3.md](performance-0.3.md#other-workloads)
has its figures. The worst regression was the CPU time of small commits ([small-objects.md](small-objects.md#with-the-packed-store)).
Large copies (15% slower than `82b8094`) and serial 8 MiB parts (18%) remain. The likely cause, not isolated, is that a node now
writes a projection only after its last byte. Why space after churn stays at 1.92 bytes per live byte was not isolated either;
the groups were small, and each may preallocate an eighth of its size and keep a fifth as dead space.

## Zen 3

The first reading, 15.3 CPU-s per GB written and a read median of 3.5 s under load, was on memory that the VM had never touched.
After touching it first, one switch at a time, with 150 objects of 60 MB, 32 closed-loop clients and huge pages, one run each:

| CPU-s per GB | Written | Read |
|---|---|---|
| `82b8094`, two runs | 7.4, 7.4 | 3.0, 3.0 |
| The new path, two runs | 8.9, 8.6 | 3.5, 3.5 |
| A node collects an upload on the thread that decrypts it (kept) | 8.0 | 3.3 |
| Disk reads of 256 KiB; of 1 MiB, not 4.5 | 8.9; 8.9 | 3.5; 3.8 |
| No socket leases | 9.0 | 3.6 |
| 4 MB of unsent bytes per socket | 8.7 | 3.4 |
| Large buffers pooled per thread | 8.8 | 3.4 |
| Uploads at normal CPU priority | 8.7 | 3.5 |
| glibc without `rep movsb` | 8.8 | 3.6 |

Under load, 4, 2 and 1 threads per core and role gave read medians of 467, 385 and 273 ms, and 168, 0 and 0 failed requests.
The guess that smaller disk reads would stay in the cache and gain was wrong.

| Share of the machine during GETs | New | `82b8094` |
|---|---|---|
| The servers' kernel copies | 25% | 22% |
| The client's kernel copy | 12% | 11% |
| AES-GCM | 12% | 14% |
| `memmove` | 7% | 10% |
| CRC64 | 6% | 3% |

Two costs are specific to this processor. Its fastest AES-GCM is ring's, which works only in place, so `seal_into` and
`open_into` copy first: that is nearly all of the `memmove`. And `crc-fast` uses 128-bit instructions without AVX-512. Its share
doubled, probably because it now reads a buffer that a disk thread filled on another core. Next: out-of-place GCM and a
256-bit CRC, at most 13% together. That would not reach the target: twice MinIO's rebuild needs 14 cores at today's cost, and
the load leaves 3.
