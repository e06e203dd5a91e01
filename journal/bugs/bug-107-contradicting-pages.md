# Bug 107: pages contradicted each other, or promised less than the brief

**Found by** a model that listed every promise. It has no test, because no program reads these sentences; the behaviour
behind each is tested under the bug that its row names.

## Contradictions

| Subject | Resolution |
|---|---|
| Three replicas serve, or four after a restart | Both hold. The README now says so. The stronger statement would let an old disk outvote a commit |
| Corrupt replica files need no action, or cause panics | The stronger is true: [bug 44](bug-044-damaged-replica-files.md) |
| A restore gives every commit, or misses two kinds of loss | It gives what the named archives have held. A generation that was removed whole leaves no trace there; nodes and gateways report its commits afterwards ([bug 240](bug-240-restore-loss-unreported.md)) |
| Clocks within a day, or within an hour | The deployment page now gives both limits |
| A party's share of a node is 80%, or 75% | 75%, and 80% of transfer memory |
| An older `data_dir` catches up, or is not tolerated | The command's page links to the table of tolerated faults |
| Requests in flight finish, or get 3 or 60 s | The command's page gives both timeouts |
| Upgrades can be rolled back, or only one operator can | 0.3.0's disk format is the exception, and the changelog says so |
| Deleted projections are erased, or may stay or return | Erasure is an overwrite ([67](bug-067-spill-file-key-stripe.md), [68](bug-068-unwritable-sector.md)). No program can make it reach an SSD's old blocks. A record that returns belongs to no object |
| A refused write never appears, or salvage finds it | Without a catalog nothing records the refusal. I10 says so |
| Salvage needs any four operators, or may need five | Five, or four after `full_redundancy`. Four would need writes to wait for all six, against the brief |
| Backups hold no keys, or sealed S3 secrets | They hold the sealed secrets |
| Two definitions of `full_redundancy` and `writable` | The metrics' table now has those of the code |
| A deletion needs two replicas, or a release only one | A release also needs the new owner's confirmation, so it deletes no last copy |
| 8 GiB per gateway and 2 GiB per node, against defaults that permit more | The purchase list now covers the defaults: 16 and 5 GiB |
| Slow clients delay nobody, or tripled a latency | They make nobody wait in a queue, and still use CPU time |

Apart from bugs 44, 67, 68 and 240, these resolutions correct the text and change no behaviour.

## Less than the brief

| The brief | Today |
|---|---|
| Redundancy within 24 hours | Repair keeps a share of a full host ([bug 31](bug-031-idle-cpu-class.md)), and no minimum rate. The README's limits say so |
| Repair after an operator vanishes | An administrator names the replacement. That is an absent feature, in the README's limits |
| Reads under 200 ms | Missed on one saturated machine: [bug 109](bug-109-rebuild-latency.md), a known issue |
| 20,000 repairs at once | Further repairs wait without stalling. Memory is [bug 111](bug-111-repair-memory.md) |
| Durably stored | Restored nodes are [bug 15](bug-015-restored-acknowledgement.md). An operator that lies about a sync, unread damage and three lost catalog disks are inherent |
| The latest version | Abandoned writes are bugs 5 to 8. A replica that lies on purpose is outside the fault model, because the Trust runs the catalog |
| Operators never see patient data | They see none of it. Sizes and times are inherent; sealed names and forward secrecy are absent features |
| A fresh encode of the same version | The key stripe is part of the version, or three projections would not hide the data. No change |
| Writes are refused below five operators | A write that has reached five is durable as promised ([bug 30](bug-030-outage-checker.md)) |
