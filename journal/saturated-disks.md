# Saturated disks

## Problem

With a quarter of the main job's load on one virtual disk, 0.9.0 restored 0.12 GB/s in two runs of three and 0.47 in the third, with a read p99 of up to 2 s.
And a repair that was behind its deadline had no more than 3% of a disk that reads and uploads fill.

## The disk

Twelve nodes share one virtio disk with ext4, on 32 otherwise idle vCPUs. These figures are from threads that use direct I/O, without Coravel, on four virtual machines.

| | MB/s |
|---|---|
| Reads of 1.25 to 4 MiB into huge pages | 3,800 to 5,900 |
| The same into 4 KiB pages | 2,100 to 2,600, at any depth |
| Loads into the page cache | 2,700 to 3,100 |
| Requests of 4 KiB | 22,000 to 31,000 a second |
| Repair's mix: four reads and an append of 1.25 MiB, ten threads, buffers that exceed the CPU's cache | 3,700 and 4,400 |
| Writes, for the first 8 to 10 GB after a pause | 2,400 to 5,900 |
| **Writes after that**, at any depth, synced or not | **430 to 470** |

The device serves one request at a time in order of arrival, and a slow write holds every read behind it: beside eight writers, a read of 4 MiB takes 82 ms in place of 1.4.
The host's write cache probably fills, which the guest cannot observe.

**That is the cause of the slow runs.** The uploads alone write 340 MB/s, which is 8% of the fast disk and 74% of the slow one. A restored byte needs four reads and a write. Calculated, at 4,100 MB/s for everything but slow writes:

| Load | Writes | Reads and uploads take | Left for repair, MB/s |
|---|---|---|---|
| A quarter: 600 MB/s of reads miss the cache | Fast | 23% | 630 |
| | Slow | 89% | 36 |
| An eighth: 470 MB/s of reads, and 170 of writes | Fast | 16% | 690 |
| | Slow | 48% | 160 |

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
| 150 IOPS, shared by two nodes | 119 | 58 | 321 | **230** |
| 150 IOPS, shared by four nodes | 231 | 58 | 319 | **128** |
| Twelve nodes with one writer each, on a disk that slows to 500 MB/s | 88 | 36 | 635 | 629 |

The loss on shared volumes comes from splitting writes, because that model charges one request for any size. A real device charges a write of 4 MiB four times, unless `max_sectors_kb` exceeds its usual 1,280.

On the real disk, in the seconds in which slow writes saturated it, a read spent 64 to 94 ms in the device without the window and 24 to 43 with it, at the same rate of writes (three runs each, omitting stalls of the host).
With fast writes nothing changed: 443, 436 and 415 MB/s restored without it, and 451 and 476 with it. The third run with it met the slow state, and restored 104.
The simulated rebuild on hard disks gave 124 MB/s against 125, and with four times the uploads 115 against 118 (one seed).

A window of a fixed 20 ms was not built. A network volume whose every write takes 30 ms would be confined to one at a time, although it serves many in parallel.

These runs have 130 objects and a quarter of the load, and start in the slow state. They alternate, but the host leaves that state at a different time in each, so the rates say little.

| | Read p99, ms | Upload p99, s | Restored, MB/s |
|---|---|---|---|
| Without the window and the pacer's fix | 687, 367, 515 | 3.2, 1.0, 2.0 | 165, 379, 389 |
| **With both** | 302, 279, 350 | 2.0, 1.2, 4.0 | 247, 365, 168 |
| With parts down to 256 KiB (ccb5de60) | 190, 139, 8,450 | 1.4, 0.9, 20 | 400, 395, 109 |

In the last run the vCPUs waited 790 s for the host's, against under 4 s in the others. One earlier run with both changes met a stall of the host, and had a read p99 of 1,551 ms.
Small parts suit this benchmark, and we still removed them: simulated uploads fell from 107 to 98 MB/s on a hard disk, and from 128 to 48 on the volume that four nodes share.
**So reads miss 200 ms in the slow state.** Each waits for one write of every node, about 35 ms, and a GET needs several in turn. A node with its own disk waits for one or two writes.

## The cold disk

130 objects, an eighth of the load, and the page cache evicted once a second. A rebuild takes 4 s and meets 53 to 66 reads.

| Fast writes | Restored, MB/s | Read p50, ms | Slowest read, ms |
|---|---|---|---|
| **As it is** | 498, 484, 427, 441, 481 | 78 to 90 | 125 to 134 |
| Repair requests of 4 MiB (ccb5de60) | 495, 504, 518, 508 | 87 to 93 | 123 to 148 |
| Repair requests of 2.5 MiB | 422, 490, 434 | 88 to 99 | 120 to 152 |
| No loads into the page cache | 508, 426, 511 | 75 to 84 | 103 to 116 |

Two more runs met the slow state, and gave 258 and 249 MB/s with slowest reads of 324 and 221 ms. Requests of 4 MiB gave 269 and 267 there, at a read p50 of 117 ms against 96.
They gain about 7%, which reads would pay for, and on a hard disk a read would wait three times as long. Without loads, the warm case fell from about 440 MB/s to 395.

Reads and uploads moved about 900 MB/s in those seconds, which leaves 640 for repair. **We reach 67 to 78% of that, and about 80% between the first and the last half second. The goal was 90%.**
The device always has about nine requests. Nothing is read twice: helpers read 4.0 bytes per restored byte. The rest is estimated from the counters and the probes:

| | Share of the device's time |
|---|---|
| About 2,200 small writes a second besides the data. The target syncs every 2 MB, because each group is new and holds three records; a real group would every 16 MiB | 7% |
| Loads, which the eviction makes useless, at half the speed of direct reads | 3 to 5% |
| The ends of buffers, which have 4 KiB pages | up to 4% |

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
