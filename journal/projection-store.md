# The projection store

A node holds up to 40 million write-once projections of 78 KB to 4 MB, must acknowledge only what survives a power loss,
and must be rebuilt at 70 MB/s. The first design, a file per projection, is described at the end.

## Why pack

On disks capped at 150 IOPS, a file per projection rebuilt 0.3 MB objects at 1.5 MB/s per node: each 78 KB projection cost
5.7 requests, 2 flushes and 5 seeks.

The options were compared before the store was written. [M] is measured with prototypes on virtual disks, [S] simulated
(996 disks, 8 ms seeks, 180 MB/s, design load) and [C] calculated. No spinning disk was tested.

| Option | Result; pairs are MB/s for 4.2 MB / 78 KB projections |
|---|---|
| File per projection | Rebuild at 64 / 2 [S] |
| One log per disk | 101 / 9 [S]: a group's projections are scattered |
| **Extents per group, 16 MiB batches** | 119 / 127 [S] |
| Reused extents, like a raw device | Saves 0.01 CPU-s per GB on ext4. Its gain of 0.6 to 0.8 exists only on tmpfs [M] |
| Fixed 16 or 64 MiB extents | Waste 25% or 6% [C] |
| Small commit into preallocated space; **after zero padding** | 2 seeks and 2 flushes; 1.1 of each [M] |
| Write-ahead log | p99 of 22 against 25 ms at the design load, for twice the writes [S] |
| Hash map of 40 million IDs; **sorted 16-byte entries** | 1,785 MB; 658 MB [M] |
| redb, fjall | 143 MB, but 0.9 reads per lookup [M] |
| Footers in place of an index | A six-minute start at 3 TB [C] |
| Migrating group by group | Free space fragments into 85 KiB runs [M], so the groups take turns |

## Where the store differs from that plan

| Plan | Built | Why |
|---|---|---|
| A new `groups/` directory | `projections/group-GGGG` | The incarnation and the guards depend on `projections/`, and need no change |
| A preallocated index, so that a full disk can delete | The group removes its index, erases, and writes it again | It also works on copy-on-write file systems, and for a group that has no index yet |
| A torn last frame is dropped | Any invalid frame causes a scan of the group | A flipped bit in an acknowledged deletion looks the same, and would leave an erased record reported as stored. The cost is minutes for that group after an unlucky power loss |
| 80-bit keys | 64-bit keys | The location gets 27 bits of sequence number, so extents need no slot table |
| Erasure waits for readers | A reader that fails a check looks the segment up again | No reference counts, and a stalled client holds no space |
| Migration in windows of 800 MiB | 128 index entries per group in turn | Simpler. Its fragmentation has not been measured |

## Measurements

`measure_store`, release build, one run each, on a 32-core VM with a load average of 60 to 100. The rates mean little.

With 40 million index entries in 100 groups of sparse extents on virtual ext4, the first answer took 0.3 s and all groups
5.2 s, with a peak of 961 MB resident. That run replayed three indexes at once. The limit is now two, and also covers loads on
demand, which could have replayed all 100 at once; I have not measured it again. A spinning disk adds 9 s of reading [C].

| CPU-s per GB, the store alone | Upload | Restore, with BLAKE3 | First read | Read | Helper's read |
|---|---|---|---|---|---|
| tmpfs with 4 KiB pages, 4.2 MB | 0.89 | 0.98 | 0.43 | 0.29 | 0.34 |
| The same, 78 KB | 1.58 | 1.21 | 0.68 | 0.74 | 0.59 |
| ext4, 4.2 MB | 0.27 | 0.55 | 0.09 | 0.09 | 0.38 |
| ext4, 78 KB | 4.79 | 0.63 | 1.06 | 1.55 | 0.31 |

Preallocation, padding and the read size have not been measured by themselves in the product.

## What the tests found

Each of these changes to the store was planted by itself.

| Planted fault | Caught by |
|---|---|
| No sync of an extent, of its directory, of a frame, before the index's rename, or in a recovery | The faults at each step, and the random histories |
| A failed commit's records are not marked dead; a torn copy replaces another; erasure precedes the frame | The same |
| A file of format 1 is removed before its copy is written | The same |
| The valid frames of a corrupt index are trusted; no salt; quarantined blocks are erased at once | One directed test each |
| Compaction does not check again that a record is live | **Nothing at first.** Concurrent operations all started together, so a deletion always preceded the copy. A test now starts it at each moment of a compaction |
| No sync after an erasure's zeros | The faults at each step, and the random histories |

Real faults:

- A batch counted a record's whole size as allowance for gaps although it read only the metadata, so a batch without a
  memory grant read everything.
- A scrub passed on an extent that had been deleted, through its open descriptor. It now opens the extents again.
- After their open extents were deleted, each group failed one commit, and eight of them failed the disk.
- One of 20,000 random histories left a deleted key stripe on the disk. An erasure got `ENOSPC`, punched a hole instead, and its sync
  failed. The next attempt skipped the hole, which a power loss then undid. Holes are now punched again.

The model restarts a process without a power loss only if no sync has failed. The simulated disk otherwise keeps serving
bytes that will never be durable, and recovery would adopt them. Direct I/O does not do that; rewriting the adopted records
would close the gap on other file systems, at the price of overwriting acknowledged data in place.

## The resulting rules, as of 0.9.0

### Memory, recovery and space

A projection is collected whole in aligned memory, and written from there. The records that wait for one
group share one write and one sync, and become visible after it. On a slow disk a small upload waits 5 to 30 ms for others. An upload never replaces a stored copy. A
repair is verified against the catalog's digest before it is written, and replaces it.

| | Limit |
|---|---|
| Memory of arriving uploads | 256 MiB. Others wait in unnamed files, as does one that is older than 2 s while half is in use. Their key stripes stay in memory |
| Reading those files back | Four at once, each with twice its size: 34 MB with the default segment size, 1.1 GB with the largest |
| Preallocation | An eighth of the group's size, up to 32 MiB. A write below 256 KiB is followed by up to 1 MiB of zeros, so that the next ones change no metadata |
| Records that are not in the index yet | 64 MiB per group, about 512 MiB per disk, and none at a checkpoint |
| Open extents | 512, with up to two descriptors each |

#### Reads

The index in memory takes 16 bytes per projection, so a lookup needs no I/O. Its key is a keyed 64-bit hash: a
collision, one in 5e13 operations on a group of 400,000, costs a projection and never gives a wrong answer.

A read verifies the record's prefix, the metadata and each block's checksum. One request covers the metadata
and up to 4.5 MiB of the requested stripes, while the node's 128 MiB for reading ahead last. A repair batch is
read in the order of the disk, with one request per run of neighbours. A slow disk spends more memory to save seeks:

| Read | On a slow disk | Memory |
|---|---|---|
| A repair's or a scrub's batch | Up to 18 MiB at once, in consecutive requests between which gateways' reads run | 256 MiB, and as much again for gaps between records. Beyond it, batches take short reads |
| A gateway's, of a record of up to 512 KiB | The second such read in 2 MiB of an extent, within a second, reads all of it for the following ones | 96 MiB |

Blocks that are in the page cache need no request. The thread that sends them copies one message at a time, checks it and encrypts it in place.

| Reader | Uses the cache | Loads it |
|---|---|---|
| A gateway's read | yes | If the same read is among the node's last 4,096 misses or so. A first read is direct, so a scan displaces nothing |
| A repair's helper | yes | no |
| A scrub, an audit, a verification, a compaction or a recovery | no | no |

Cached bytes that fail a check are evicted, and the read repeats on the device. Only that result counts.

A record that fails a check, or gives an I/O error, is marked as **damaged** in the index. It counts as missing
until a repair replaces it, or a scrub verifies its digest and writes it again in place. Its intact blocks stay readable. If the repair lacks
helpers, the node verifies it itself: after 5 s, and then after a delay that doubles up to 10 minutes.

#### Startup and recovery

The node serves at once. It loads each group at its first request or in the background: it syncs the group's
files, replays the index and scans the extents from the tail. It writes each record beyond the tail again in place, because
the page cache may hold bytes whose sync has failed. That needs no free space, except on a copy-on-write file system: if that refuses, the
records count as damaged until a repair or a scrub writes them. If the repair lacks helpers, the node retries the write every 5 s.
A read error counts as a bad sector only if
it repeats after `identity` has been read. Otherwise the load fails and is retried, and the group counts as missing meanwhile.

| The scan finds | Result |
|---|---|
| An intact record | Adopted. It replaces an earlier copy |
| A record with a wrong checksum | Adopted as damaged, unless there is another copy |
| Other blocks that are unreadable or not zeros | Quarantined until a scrub finds the group intact, or the group is released |
| An index that is absent, or has a bad sector or an invalid frame | The whole group is scanned. Deleted records that were not erased may return until the next sweep |
| An extent that is absent or too short | Its records are marked as damaged |

In all but the first case the group is reconciled from the start. A power loss in the middle of an index write can
also cause the whole scan. The group's requests wait for it, about three minutes for 30 GB on a spinning
disk, and gateways use other operators meanwhile.

A quarantine is scanned again when its group loads and before it ends, and its intact records are adopted. One with an
unreadable block never ends, and a read of a segment that the group lacks gets "unavailable". It is also scanned every minute for 24 hours.

In a file-level copy the index can be newer than the extents. The node then syncs the copy, reads the first and last block of each
projection as it reconciles, and starts a scrub. A restart before it has listed every group repeats both.

#### Deletion and space

A deletion is durable in the index when it returns. The erasure follows after a second. If the index is lost in between, the
record returns until the next sweep, and no object refers to it.

| Dead space | Treatment |
|---|---|
| A record below 1 MiB | Overwritten with zeros |
| A larger record | Its first 12 KiB, which hold the key stripe, are overwritten |
| An unused range of 1 MiB or more | Becomes a hole |
| An extent with a fifth and at least 1 MiB unused | Compacted, 8 MiB at a time. A damaged record stays until it is repaired |
| Any unused block, when less than 5% of the file system is free beyond the reserve | Becomes a hole |

An overwrite does not reach the old blocks on a copy-on-write file system, on an SSD or in a snapshot. Files of
format 1 are unlinked without one.

| Condition | Effect |
|---|---|
| No space, no inode, or `capacity_bytes` reached | Writes get "disk full" and the node reports `Full`. Reads and deletions continue: a group that cannot extend its index removes it, erases the records and writes it again. A repair that replaces a damaged record needs no capacity, and may use the reserve. One in a group with a quarantine may use half of the reserve |
| `ENOSPC` or `EDQUOT` despite free blocks, as on a thin volume | The node reports `Full` until it can write a new file of 16 MiB, which it tries every second |
| A dead record cannot be overwritten | The other records are erased, and that one is tried again in each pass |
| No file descriptor, or an I/O error | The request gets "unavailable" with the cause, never "not found" |
| A failed write or sync of an extent | That commit fails, and the next starts a new extent |
| `EIO` in the rewrite of a damaged or quarantined record | It counts as damaged, and is repaired |
| A failed sync of a directory, a failed write or sync in a recovery, 8 consecutive write errors, or `projections` deleted or replaced | `Failed` until the node restarts: no writes, and no group is reported as complete |
| A group cannot be loaded because the file system is corrupt, or for a minute because of `EIO` | The same. The other groups stay readable |
| The write probe takes over 60 s, and for 60 s the device has completed no request, or has held one that is not a read | `Failed` until the probe returns |

## The first design: a file per projection

All figures are from a 32-core VM that eight other builds shared (load average 25 to 73), with
the `measure_store` example of commit 82b8094. The disk is virtio with ext4 **without a journal**.
The same binary varied up to tenfold between runs, so only the alternating runs are comparable.

### One file each, or packed

I chose one file per projection in a directory per group. The file system is then the index: no memory
per projection, no recovery at startup, no compaction after deletion. Packing small projections into
logs was not built. It would save the inode and two fsyncs per projection; the figures below say when
that becomes worth it: a disk commits about 4,000 small projections a second, and the design needs
fewer than one per node in the foreground, but 470 a second to rebuild 0.3 MB objects at 35 MB/s.
A spinning disk, which I could not measure, will not reach that with two fsyncs each.

### The commit: my first order was wrong

| Order | Fsyncs | Fault |
|---|---|---|
| `O_TMPFILE`, fsync, link, fsync directory (first version) | 2 | The file is synced while its link count is 0 |
| `O_TMPFILE`, link, fsync, fsync directory | 2 | The final name can be durable before the data |
| Named file in a staging directory, fsync, rename | 2 | A cross-directory rename takes a file-system-wide mutex; a dropped upload needs an unlink |
| **`O_TMPFILE`, link as `temporary-*`, fsync, rename, fsync directory** | 2 | A crash can leave a temporary name; the sweep deletes it |

With a journal, the directory's fsync commits the link count too, which is what I had assumed. I noticed
while recording the mount options that this disk has none; then only the file's own fsync is certain to
write its inode. This is reasoning, not an observed loss: no power-loss test has run yet.

Commits per second of 75 KB projections in 100 groups, three alternating runs:

| | First version | Current order |
|---|---|---|
| Disk, 1 at a time | 1,070, 482, 491 | 907, 355, 465 |
| Disk, 64 at a time | 8,278, 4,114, 4,155 | 4,051, 3,711, 3,875 |
| tmpfs, 1 at a time (median latency) | 64, 69, 63 µs | 73, 70, 73 µs |

So the safe order costs about a tenth. Directory syncs are shared within a group only, which gains little
with 100 groups; I did not measure that by itself.

### Two million files

200,000 real projections of 1 KB objects and 1.8 million empty files with valid names, which give the
directories and the inode table their full size in little space. Inodes and directories were cached.

| | 200,000 files | 2,000,000 files |
|---|---|---|
| Opening the store | 0.3 to 0.4 ms | 4.6 to 10.2 ms (just after the files were created) |
| Open, verify and read, page cache: p50 | 6.5 to 8.5 µs | 9.7 to 10.3 µs |
| The same: p99 | 11 to 22 µs | 17 to 146 µs |
| Data evicted from the cache: p50, p99 | | 105 µs, 4.0 ms |
| 75 KB commits per second, 64 at a time | | 3,119, 3,866, 2,836 |

A real node on that directory was ready 93 to 148 ms after a restart, with 17.5 MB resident, 2 MB of it
anonymous (load average 97). Only 6,000 of its files were live in the catalog, but a restart reads neither
the directories nor the index before its watermarks.

### Remembering damage

A lowered watermark alone forgets a corrupt block: after a restart the file exists and has the right size.
Deleting it would discard its good blocks, and violates I13. Renaming it races with the repair that replaces
it, and a list in the checkpoint needs a bound. The sticky bit is on the inode that was read, costs nothing
extra in `stat`, and disappears with the replacement.

### Priority inversion

Found by reading, not measured. My first version held a per-group mutex around the link and the directory
sync. On tmpfs those run on network threads, so a preempted low-priority repair thread would have stalled a
foreground thread. Counters replaced that lock. Also, a new thread inherits its creator's CPU priority, so a
pool that grows on demand could have filled with starved threads; the background pool now creates its threads
from a worker of its own.
