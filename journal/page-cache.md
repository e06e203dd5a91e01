# The page cache as a node's read cache

## Problem

A disk thread filled a buffer of up to 4.5 MiB, and another thread checked and encrypted it when it had left the CPU's cache
([the analysis of 0.8.0](figures-0.9.md#the-analysis-of-080-which-led-to-the-page-cache)). Direct I/O also meant that a popular study cost its seeks at every read. An earlier branch read
inline if the file system was tmpfs, which helped no real disk.

Costs are CPU-seconds per GB.

## Finding resident pages

Probed on Linux 7.3. Older kernels were not run: a unit test forces their `mincore` path.

| Method | ext4, XFS | tmpfs | Verdict |
|---|---|---|---|
| `preadv2` with `RWF_NOWAIT` | A miss returns `EAGAIN`, **and starts the read** | `EOPNOTSUPP` | I expected this to suffice. As a probe it would send 256 KiB requests past the scheduler |
| `cachestat` | 0.013 with 4 KiB pages. It counts pages that are still loading | works | The probe |
| `mincore` | 0.028, on a mapping that is never accessed | works | The probe before Linux 6.5 |
| Sealing from a mapping | | | Not built. An I/O error is `SIGBUS`, and an erasure could change bytes between the checksum and the cipher |

So the probe comes first, and `RWF_NOWAIT` covers an eviction or a load in between. Where it is refused nothing is loaded, so no page is ever in transit.
The descriptor has `O_NOATIME`, because even a `RWF_NOWAIT` read can update the access time, which needs the file system's journal.

## What is cached

| ext4 on a virtual disk, Zen 5, one thread, three runs | Miss | Hit |
|---|---|---|
| Direct read of 4 MiB, without the consumer's cache misses | 0.010 to 0.015 | |
| **Exactly the requested range, in 4 KiB pages** | 0.43 to 0.66 | 0.12 to 0.34 |
| The kernel's read-ahead, which grows to large folios | dominated by page faults in the host | 0.04 to 0.05 |
| Folios of 2 MiB, through `MADV_HUGEPAGE` and `MADV_POPULATE_READ` | 0.08, 0.10; 1.9 with page faults in the host | 0.04 |

A load costs forty times a direct read, and most images are read once. So a first miss stays direct, and only a repeated one loads. Repair never loads.

Large folios would make loads and hits four to five times cheaper, and are the next step for fast disks. I found no way to get them for an exact range:
after two populated folios, 6 MiB were resident on ext4 and 4.5 on XFS, so the kernel had started reads that the scheduler does not see.

A load returns no bytes. The reader then uses the same path as a hit, and the direct read remains the only evidence of damage. Wrong cached bytes, whether
stale or from bad memory, cost one eviction. Writes stay direct, so a failed sync leaves no page that the medium lacks.

An audit reaches the node in the class of repairs, so the first rule, "reads and repairs use the cache", would have let it pass over a damaged medium.
`object verify` had the same flaw in the class of reads, and now uses that of uploads.

## Result

32 vCPUs of a Zen 3, tmpfs with huge pages, 150 objects of 60 MB. One build ran with and without the second descriptor, alternately. The host was busy during the first run.

| | Without | With |
|---|---|---|
| Read | 4.37, 3.58, 3.28 | 3.01, 2.75, 2.53 |
| Of that, nodes | 2.13, 1.73, 1.58 | 1.26, 1.15, 1.05 |
| Of that, gateways | 2.18, 1.81, 1.66 | 1.72, 1.56, 1.45 |
| Closed-loop reads, GB/s | 5.0, 6.6, 7.3 | 7.4, 8.4, 9.2 |
| Restore | 13.4, 10.7, 10.8 | 9.0, 8.3, 7.9 |
| Rebuild without load, GB/s | 1.56, 1.98, 2.01 | 2.22, 2.39, 2.55 |

The gateways' code did not change, so their gain supports the hypothesis that this machine is bound by memory traffic.

**On tmpfs every read is a hit, and on a disk it is not.** These are three alternating runs on ext4 with direct I/O, on a virtual disk that its host may cache, with 8 vCPUs of a busy Zen 5.
The 20 objects fit the cache, and had been read before the rebuild.

| | Before | With the cache |
|---|---|---|
| Closed-loop reads, GB/s | 4.40, 4.08, 4.04 | 4.93, 4.85, 4.83 |
| Read, the processes' CPU time | 1.22, 1.29, 1.29 | 1.37, 1.33, 1.34 |
| Rebuild of 0.3 GB without load, GB/s | 0.52, 0.43, 0.45 | 0.57, 0.50, 0.53 |
| Restore | 6.4, 7.0, 7.4 | 7.2, 6.8, 7.2 |

There the cache saves requests and no CPU time of the processes, because DMA had made the copy. A real rebuild reads cold data, so it takes the direct path as before.
The Zen 3's gain in repair therefore removes a cost that tmpfs had and disks do not.

## What gained nothing

| Zen 3, three runs | Result |
|---|---|
| A helper copies a whole message, not each block of 64 KiB | Restore 8.1, 8.4, 8.0 against 9.0, 8.3, 7.9 |
| No preallocation | Disk threads 0.46, 0.45, 0.44 per GB uploaded against 0.55, 0.46, 0.49; the ranges touch. Few groups were large enough to preallocate |

## Writes

The disk threads take 0.46 per GB uploaded and 0.25 per GB restored, which on tmpfs is mostly the new pages and the copy that DMA makes on a disk. Writing each message
through the page cache on the receiving thread would save the record's cold buffer. It was not built: buffered writes cost ext4 0.57 against 0.07
([disk-scheduler.md](disk-scheduler.md)), they can block on the journal, a slow upload would hold its group's tail, and a restored projection must be verified before it is written.

## Simulated hard disks

The simulated disk has no page cache unless a test enables one, because a simulation's data would all fit. The rebuild of 60 MB objects gave 124 MB/s per disk, against 127 in 0.8.0.
That under reads of studies gave 62 against 71, and the same 62 with this change reverted, so its cause is elsewhere. Each is one seed.
