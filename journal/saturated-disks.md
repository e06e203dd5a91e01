# Saturated disks

## Problem

With a quarter of the main job's load on one virtual disk, 0.9.0 restored 0.12 GB/s in two runs of three and 0.47 in the third, with a read p99 of up to 2 s.
And a repair that was behind its deadline had no more than 3% of a disk that reads and uploads fill.

## The disk

Twelve nodes share one virtio disk with ext4, on 32 otherwise idle vCPUs. These figures are from threads that use direct I/O, without Coravel, on two hosts.

| | MB/s |
|---|---|
| Reads of 2 or 4 MiB into huge pages | 4,600 to 5,700 |
| Reads of 1.25 MiB into 4 KiB pages | 2,300 to 2,400, at any depth |
| Writes, for the first 8 to 10 GB after a pause | 2,400 to 4,800 |
| **Writes after that**, at any depth, synced or not | **430 to 470** |

The device serves one request at a time in order of arrival, and a slow write holds every read behind it: beside eight writers, a read of 4 MiB takes 82 ms in place of 1.4.
The host's write cache probably fills, which the guest cannot observe.

**That is the cause of the slow runs.** The uploads alone write 340 MB/s, which is 8% of the fast disk and 74% of the slow one. A restored byte needs four reads and a write. Calculated, with reads at 5,000 MB/s:

| Load | Writes at | Reads and uploads take | Left for repair, MB/s |
|---|---|---|---|
| A quarter: 600 MB/s of reads miss the cache | 4,500 | 20% | 790 |
| | 460 | 86% | 47 |
| An eighth: 470 MB/s of reads, and 170 of writes | 4,500 | 13% | 850 |
| | 460 | 46% | 180 |

A run restores between these limits, depending on when the host's cache fills. In every slow second that we sampled the device had requests throughout, and repair yielded as designed.
For a few seconds at a time the host was slower still, at 270 to 600 MB/s for reads and writes together. No scheduler in the guest keeps reads fast then.

### Method

Sample `/sys/block/DEVICE/stat` and the nodes' `coravel_disk_*` once a second. Written MB/s near 460, with the device always busy and writes taking over 20 ms, mark the slow state.
Compare two systems only within one state. A run that follows another's preload starts with less of the host's cache.

### Suspects

| Suspect | Finding |
|---|---|
| Reads queued behind large writes | True: [bug 1420](bugs/bug-1420-reads-behind-eight-uploads.md) |
| The pacer | True, on three nodes of twelve in two of the slow runs: [bug 1421](bugs/bug-1421-pacer-on-a-busy-disk.md) |
| The depth of 1 | Harmless. Twelve nodes keep the device busy |
| Repair's 3% | It applies, rightly: a rebuild of 3 GB is a day ahead of its deadline |
| Wasted bytes | None. Helpers read 4.0 to 4.1 bytes per restored byte, and the device wrote 1 to 2% more than the nodes |

## The upload window

While gateways read, the uploads' bytes at the device are limited. The window shrinks when a transfer takes 15 ms longer than the fastest did for its size, and grows by an eighth otherwise.
Uploads that start because their fifth is due ignore it, since one upload behind 32 reads would get 3%.

| Simulated, eight writers of 4 MiB | Slowest read, ms: before | After | Uploads, MB/s: before | After |
|---|---|---|---|---|
| Hard disk | 254 | 76 | 108 | 107 |
| SATA SSD | 66 | 33 | 482 | 477 |
| 150 IOPS | 59 | 42 | 325 | 312 |
| Twelve nodes with one writer each, on a disk that slows to 500 MB/s | 88 | 36 | 635 | 629 |

On the real disk, in the seconds in which slow writes saturated it, a read spent 64 to 94 ms in the device without the window and 24 to 43 with it, at the same rate of writes (three runs each, without repair).
With fast writes nothing changed: 443, 436 and 415 MB/s restored without it, and 451 and 476 with it. The third run with it met the slow state, and restored 104.
The simulated rebuild on hard disks gave 124 MB/s against 125, and with four times the uploads 115 against 118 (one seed).

Not built:

- A window of a fixed 20 ms. A network volume whose every write takes 30 ms would be confined to one at a time, although it serves many in parallel.
- Parts below 1.25 MiB. They would shorten the queue of twelve nodes further, but a shared volume with an IOPS limit would lose most of its rate.

## A third for priority repairs

The first version started one request for every two of reads and uploads. But a batch has one request at a time, which waits for the device's whole queue, and a small read counted as much as 1.25 MiB.
Now each completion charges the time since the previous one to its class. Priority repairs earn half of what reads and uploads use, and spend it in turns of at least 40 ms. On a device with a long queue, nothing else starts during a turn.

| Simulated MB/s of a target; four writers, and readers of | Idle device | By requests | By time | Reads: by requests | By time |
|---|---|---|---|---|---|
| Hard disk, 2 of 4 MiB | 154 | 17 | 43 | 93 | 77 |
| Hard disk, 32 of 4 MiB | 154 | 2.4 | 46 | 136 | 86 |
| Hard disk, 32 of 64 KiB | 154 | 6.7 | 43 | 6.9 | 5.1 |
| SATA SSD, 32 of 4 MiB | 492 | 8.3 | 139 | 478 | 323 |
| SATA SSD, 32 of 64 KiB | 492 | 229 | 143 | 216 | 268 |
| 150 IOPS, 32 of 4 MiB, a helper | 194 | 10 | 61 | 552 | 388 |

Two attempts failed. Testing the depth at each request ended a turn early, because the turn's own fast requests raised it: 52 MB/s on the SSD. Letting reads start during a repair's flush refilled the queue after every batch: 14 MB/s on the hard disk.

**A third is 45 MB/s on a hard disk, which is 24 hours for 3.9 TB.** A saturated disk with 8.3 TB would need 62% of its time. We did not give it that, because an untrusted target decides what is late, and its helpers serve other reads.
The brief's load takes 30 to 40% of such a disk, and repair gets the idle rest too.
