# The projection store

A node holds up to 2 million write-once projections of 75 KB to 4 MB, must acknowledge only what survives
a power loss, and must start without reading them.

All figures are from a 32-core VM that eight other builds shared (load average 25 to 73), with
`crates/projection-store/examples/measure_store.rs`. The disk is virtio with ext4 **without a journal**.
The same binary varied up to tenfold between runs, so only the alternating runs are comparable.

## One file each, or packed

I chose one file per projection in a directory per group. The file system is then the index: no memory
per projection, no recovery at startup, no compaction after deletion. Packing small projections into
logs was not built. It would save the inode and two fsyncs per projection; the figures below say when
that becomes worth it: a disk commits about 4,000 small projections a second, and the design needs
fewer than one per node in the foreground, but 470 a second to rebuild 0.3 MB objects at 35 MB/s.
A spinning disk, which I could not measure, will not reach that with two fsyncs each.

## The commit: my first order was wrong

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

## Two million files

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

## Remembering damage

A lowered watermark alone forgets a corrupt block: after a restart the file exists and has the right size.
Deleting it would discard its good blocks, and violates I13. Renaming it races with the repair that replaces
it, and a list in the checkpoint needs a bound. The sticky bit is on the inode that was read, costs nothing
extra in `stat`, and disappears with the replacement.

## Priority inversion

Found by reading, not measured. My first version held a per-group mutex around the link and the directory
sync. On tmpfs those run on network threads, so a preempted low-priority repair thread would have stalled a
foreground thread. Counters replaced that lock. Also, a new thread inherits its creator's CPU priority, so a
pool that grows on demand could have filled with starved threads; the background pool now creates its threads
from a worker of its own.
