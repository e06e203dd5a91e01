# Metadata at full size

## Question

Does one redb file hold the metadata of 33 million 60 MB objects, and of ten times as many? The goals
are 10,000 commits a second and 5 s from `operator replace` to the first restored byte.

## Method

```sh
cargo bench -p coravel-catalog-state --bench metadata_scale -- \
    --directory DIR --object-count 33000000 --skip-import
```

The benchmark drives the real state machine, without Raft or a network: 996 nodes, 16,384 groups, 40
gateways, random 64-byte keys, 160 bytes of sealed attributes, a 1 GiB cache, one applying thread and
a checkpoint every 2 s. **The file was on tmpfs**, so no figure includes a disk read or a real fsync.
**The machine was very busy** (load average 40 to 160 on 32 cores). A cell with one figure is one run.

Loading stopped at the size limit of 39 GB, at **30.9 million objects** (123.6 million segments), after
1,291 s. To load faster, consecutive objects share a range of keys and of groups; the measured commits
and lookups use all of them.

## Results

| Measure | 1 M objects, 4 segments | 30.9 M, 4 segments | 0.3 M, 8 parts + 1 |
|---|---|---|---|
| File | 1.26 GB | 39.0 GB | 0.64 GB |
| Bytes per object; divided by its segments | 1,261; 315 | 1,263; 315 | 2,122; 235 |
| The same after an import | 763; 190 | not run | 1,275; 141 |
| Commits/s, batches of 1 | 3,300 to 3,800 | 2,700 | 6,400 |
| batches of 16 | 5,600 to 7,500 | 4,200 to 4,900 | 19,400 |
| batches of 256 | 7,000 to 9,000 | 5,200 to 5,600 | 20,600 |
| batches of 2,048 | 9,200 to 11,000 | 5,100 to 6,300 | 25,400 |
| Commits/s of one-segment objects, batches of 16; 256 | 15,300; 15,800 | 8,800; 12,200 | 15,200; 18,400 |
| Longest checkpoint | 407 ms | 462 ms | 400 ms |
| Lookup p50; p99 | 13; 110 µs | 32; 80 to 89 µs | 16; 40 µs |
| Open after a crash | 10 ms | 13 ms | 9 ms |
| `ReplaceOperator`; first index page of 1,024 entries | 20; 6 ms | 28; 11 ms | 26; 4 ms |
| Poll of 99 unchanged groups | 6 µs | 5 µs | 5 µs |
| 996 reports; one status | 20; 3.3 ms | 11; 2.7 ms | 10; 2.1 ms |
| Export, to a sink | 2.4 s | 110 s | 0.9 s |
| Export and import, through a pipe | 8.9 s | not run | 4.0 s |

A multipart object takes ten commits. The import at full size would have exceeded the space limit.
Opening is fast because each checkpoint stores redb's allocator state; a file of up to 1 GiB is
verified instead, which took 216 ms at 100,000 objects. Replaying the log comes on top.

**At full size the goal of 10,000 commits a second is met by one-segment objects in batches of 256,
and missed by half by four-segment PUTs.** The required load is 15 such PUTs a second.

## Where a commit's time goes

The profile is flat: page cache lookups, copies and the allocator inside redb. Each segment appends to
the index of a random group, which rewrites a leaf and, at full size, a branch page that no other
command of the batch shares. Large batches therefore gain little. The first loader, with random groups
and keys, reached only 15,600 objects a second even in batches of 100,000; with ranges it did 35,000
at the same size.

Appending inside a tree splits leaves in half, since redb fills only the rightmost leaf. That probably
explains most of the 40% that an import saves.

## Tried: an index partitioned by time

Prefixing the index key with `commit_index / 8192` confines appends to one small partition. Only the
write side was changed, for the measurement, so the variant was not committed.

| Four-segment commits/s | By group (kept) | Partitioned |
|---|---|---|
| 1 M objects, batches of 256, two alternating runs | 7,000; 9,000 | 13,700; 15,500 |
| 1 M objects, batches of 2,048 | 10,500; 9,200 | 20,500; 17,300 |
| 30.9 M objects, batches of 16; 256; 2,048 | 4,900; 5,200; 5,100 | 6,500; 10,700; 14,900 |

It doubles the rate and reaches the goal. But listing a group then costs a seek in every partition,
whether or not the group has entries there: 4,000 partitions at 33 million PUTs, 40,000 with multipart
uploads, and as many in an old catalog with few objects. That cost falls on rebuilds and scrubs, and
was not measured. Merging closed partitions into the per-group order would give both, and is the next
step if the commit rate ever matters.

## Extrapolation, not measured

| | 33 M | 330 M |
|---|---|---|
| File, 4 segments per object | 42 GB | 420 GB |
| File, 8 parts + 1 | 70 GB | 700 GB |
| Export | 2 min | 20 min |
| Import, 4 segments, at the rate of 1 M objects | 5 min | 50 min |

Bytes per object did not change between 1 and 30.9 million, so sizes should stay linear. Opening,
replacement and status do not read a number of rows that grows with the objects. At 330 million the
file exceeds memory: a lookup then needs about four reads from an SSD and a commit about ten, which
leaves 15 commits and 83 lookups a second far below the device's limit, but 10,000 commits a second
out of reach for one thread. The time for an empty replica to catch up is the figure that scales worst.
