# Packing or sharding for 5 billion instances

**Problem.** Orthanc stores one object of about 0.4 MB per DICOM instance, so 2 PB can be 5 billion objects. One Raft group ends at about 500 million,
where a refill outlasts the retained log. Hard disks also rebuilt at half of the goal at the time under such a load ([hard-disks.md](hard-disks.md)).

**Choice: pack the data and the names, and do not shard.** Only that solves both. It is not built.

## Prototype

Commit e29ebe9f writes the catalog's real row types to its real tables, without Raft or validation. Keys are random and 64 bytes long. Each instance is first stored
by itself, and packed with 49 others 10,000 instances later, so the rates include the packing. A shard is a file and a thread, and the 40 hospitals' sizes follow Zipf's law with the
exponent 0.9. One run per size on tmpfs, on a busy machine: the sizes are exact, and the rates are rough.

| 0.4 million; 4 million instances | Bytes of pages per instance | Segments per instance | Instances/s | Listing for a rebuild, µs per instance |
|---|---|---|---|---|
| Today | 654; 655 | 1 | 38,000; 31,000 | 0.87; 1.15 |
| 40 shards | 661; 653, a fifth of it in the largest | 1 | 149,000; 106,000 | 1.33; 1.83 |
| Packed data: an object's row names its pack and an offset | 467; 458 | 0.044; 0.022 | 22,000; 17,000 | 0.04; 0.05 |
| Packed names too: a row maps a 16-byte keyed hash to that position | 91; 73 | 0.044; 0.022 | 30,000; 22,000 | 0.04; 0.03 |

The disks were simulated with the command of [capacity.md](../docs/reference/capacity.md#simulated-hard-disks). A packed study is four objects of 15 MB
(`--object-size 15000000 --objects 288 --study-size 4`, one seed). That omits the first, unpacked write and the packer's read, so it is an upper bound.

| | Steady rebuild, MB/s per disk | Seeks per study | Study p50, ms |
|---|---|---|---|
| Instances, with or without shards | 45 to 58 | 87 to 100 | 400 to 480 |
| Packs | 123 | 15 | 111 |

## Extrapolated to 5 billion instances

| | Largest Raft group | In today's objects | Index memory of 60 nodes | Meets the limits |
|---|---|---|---|---|
| Today | 3.3 TB | 5 billion | 80 GB | No |
| 40 shards | 645 GB | 985 million | 80 GB | No: the largest hospital needs several, and the disks gain nothing |
| Packed data | 2.3 TB | 3.5 billion | 1.6 GB | Only the disks' |
| Packed data, 40 shards | 450 GB | 690 million | 1.6 GB | Nearly |
| Packed names too | 365 GB | 560 million | 1.6 GB | Nearly, with one group |

I expected packed data to halve the catalog. It saves 30%, because the name and its sealed attributes are most of a row. Commits are no limit: the design needs 3,000 a second.

Sharding would need a restore fence, a lease, watermarks and a rollback check per shard, and every node would poll 40 catalogs. Those mechanisms caused most of the project's bugs.

## What a product needs beyond the prototype

- The hospital's gateway packs, because only it has the keys. It selects by arrival time and client, since Orthanc's keys are random.
- The catalog no longer lists packed names. The gateway's index of [sealed names](sealed-names.md) does, and would read the packs' headers to rebuild itself.
- Versions with locks, tags or a pending condition stay unpacked, because the catalog enforces those.
- A deletion leaves dead bytes in a pack, and an [erasure](erasure.md) must rewrite it. A packed read needs the pack's header, which costs a round trip unless it is cached.
- Bytes are written twice. Unpacked instances belong on an SSD of each operator, or the hard disks keep their small commits.
