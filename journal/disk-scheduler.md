# The disk interface and its scheduler

## Problem

At 150 IOPS a rebuild ran at 13 MB/s per node and raised the p99 of a 4 MB read from 0.8 to 2.8 s. I/O priorities do not
help, because a device's own queue ignores them. The store also took other paths on tmpfs than on disks, so the
benchmark did not measure the product, and no test could lose an unsynced write.

All figures are from a busy Zen 5 VM. `disk_benchmark` gives those of the interface, and a C loop those of plain `pread`.

## One interface, two disks

The real and the simulated disk implement blocking operations. Splitting, scheduling and metrics are above both, so the
simulation runs the product's scheduler. A power loss applies a random subset of the unsynced changes in order, some
torn by sector. That needs no shuffle: each sector already ends with any of its versions. The probability of survival
is itself drawn, including 0 and 1, because with many changes a fixed half never yields "none" or "all".

## Threads, not inline reads

CPU-s per GB read from tmpfs with huge pages, one request at a time, three runs:

| Size | `pread` on the caller's thread | Through the disk's threads |
|---|---|---|
| 80 KiB | 0.065, 0.061, 0.084 | 0.20, 0.21, 0.19 |
| 1 MiB | 0.062, 0.062, 0.041 | 0.069, 0.059, 0.071 |
| 4 MiB | 0.038, 0.043, 0.041 | 0.058, 0.048, 0.056 |
| 16 MiB | 0.044, 0.049, 0.057 | 0.074, 0.061, 0.050 |

A handoff costs about 11 µs. A job pays it once, because the thread that ends a 1 MiB step takes the next from the
scheduler itself. For four helpers that is about 0.05 CPU-s per restored GB, 1% of the target. The table omits the
consumer's cache misses. We did not build the alternatives:

- Inline reads while the device seems fast are a tmpfs-only branch, and stop a network thread when it turns slow.
- Linux AIO completes inline on tmpfs and asynchronously on disks, but blocks on inode locks and on network file systems.
- io_uring saved 0.09 per GB for 1 MiB reads on ext4 and nothing on tmpfs, in an earlier microbenchmark. It would pay
  if small reads dominated.

Each CPU class has its own disk threads, because on tmpfs a read is a copy that must not compete with foreground work.
Background flushes and metadata operations run on the upload threads, since a starved thread would hold the journal.

Direct I/O by itself, with synced 4 MiB writes on ext4: 0.070, 0.064 and 0.067 CPU-s per GB against 0.57, 3.3 and 0.58.
Reads cost 0.013, against 0.04 from the page cache. The price is that popular objects are no longer cached.

Eight threads that write one tmpfs file spin on its inode lock (1.2 to 1.8 CPU-s per GB, 4 KiB pages), so the steps of one job are
sequential.

## Depth

A model of spinning disks gave 55 MB/s for round robin between batches, against 119 for one batch after another. But one
request at a time would confine a node on tmpfs to one core. So the depth is 6 ms divided by the median time of 1 MiB. With
8 ms, a disk that streams 280 MB/s would reach a depth of 2, seek, and oscillate (calculated). A request whose thread never
slept counts as no device time; otherwise a `SCHED_IDLE` thread's wait for the CPU would look like a slow disk.

## The resulting rules, as of 0.9.0

[saturated-disks.md](saturated-disks.md) has the later changes.

### Scheduler

A device serves its own queue in any order, so requests of a lower class wait in the node. The real and the
simulated disk use the same scheduler, and it has no settings.

| Class | Request size | Starts when | Share of a saturated disk | CPU class |
|---|---|---|---|---|
| Read | whole | fewer than 32 reads run | the rest | read |
| Upload | 8 MiB | fewer than *depth* reads and 8 uploads run | about a fifth | upload |
| Repair, then maintenance | 1.25 MiB | fewer than *depth* requests of any class run | about 3% each | background |

*Depth* is the number of requests that the device serves in 6 ms, from 1 on a spinning disk to 8. A transfer
continues before the next of its class starts, and a cancelled read uses no share. Flushes and metadata operations precede the transfers of their
class, and never run on background threads. On a device whose flushes take time, those of repairs instead wait until
the class is idle or has moved 40 MiB, and then start together, so that they share one commit of the file system's
journal. A write of many small buffers is first copied into one, because the kernel would split it.

A disk counts as **slow** while most of its seeks and long transfers take over 3 ms per 1.25 MiB. The store and
repair then use longer runs.

A volume with an IOPS or throughput limit holds every request once its tokens run out. After two such stalls
of reads within 10 s, the scheduler limits background transfers to 85% of the rate that caused them, but to no
fewer than 80 a second. The limit rises again until the next stall, and applies only while gateways read.

## Pacing

150 read IOPS by the `blkio` throttle, ext4 on a loop device with requests of at most 1.25 MiB. Eight 16 MiB background
reads in flight, and three 4.2 MB reads a second, for 150 s. One run each, two with pacing:

| | Background, MB/s | Read p50; p95; p99, ms |
|---|---|---|
| No background | | 2.9; 4.1; 7.1 |
| No scheduler | 176 | 350; 400; 406 |
| Order and 1 MiB requests | 145 | 52; 99; 126 |
| **And pacing** | 127, 129 | 2.8; 6.2; 51 and 2.6; 5.6; 27 |

Order alone fails because background requests empty the token bucket, and the read waits for its refill. A fixed pace
would waste fast disks, so it starts only after two reads have stalled. From then on a stalled background request lowers
the limit too: a node at the design load serves one or two reads a second, so a probe that needed a stalled read
every minute would by itself decide the p99. In the unit test's token bucket, 0.3% of reads over ten minutes are slow.

The p99 remains above the idle one, and includes the stalls before pacing starts. A first measurement, with four benchmarks
and compilers on one virtual disk, gave 91 MB/s and a p99 of 984 ms with pacing, against 143 and 260 without. We attribute
that to the other users of the disk, but did not isolate it. Pacing cannot remove stalls that others cause, and it then costs
rate, down to its floor of 70 requests a second.
