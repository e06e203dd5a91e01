# Review against the dependencies

A model that wrote none of the code read most of the catalog, its state machine, the projection store,
the node, rpc, the client's commit, lease and audit code, the TLS layer and the gateway's main
operations. It compared them with the source and API documentation of openraft 0.10.2, redb 5.0.1,
rustls 0.23.49 and s3s 0.14.1. RFC 8446, Linux file semantics and the S3 API were compared from memory.
Not read: the codec, repair, the client's streaming, the transport's flow control, placement and salvage.

## Fixed

The regression tests of 1 to 10 failed in one build with those fixes disabled, and pass with them.
That was not run for 11. Findings 5, 6 and 10 had not been reported by the authors.

| | Fault | Fix |
|---|---|---|
| 1 | A leader's clock that jumped forward ended grace periods and aborted uploads | Leaders continue from the last command's time on the monotonic clock |
| 2 | An election dropped audit findings, so `full_redundancy` could be wrong | A `FINDINGS` table, written before the gateway's reply |
| 3 | A node that refused every audit was never reported | `Finding::Unreadable` after three attempts. The test uses "unavailable", which takes the same path as "busy" |
| 4 | A move, release and move back could commit with four projections. The catalog's release marker compares with the mutation's start, which can be read after the acknowledgement | A release keeps `Retained` projections |
| 5 | A release also deleted projections in their grace period, which the new owner never copies | The same. Cost: a drained disk is empty only after `grace_period` |
| 6 | redb verifies no checksum on a read, and `Live` and `Dead` differ in one bit. One replica's corrupt row deleted live projections | Two replicas must give the verdict `Dead` |
| 7 | `NotFound` under the watermark started no repair. Damage was forgotten at a restart, a graceful one too, during the verdict query | The node checks absences after 2 s, and saves watermark 0 meanwhile |
| 8 | After a restart with two old catalog disks, nodes deleted the lost writes | A node that sees the commit index decrease stops deleting and sets a gauge |
| 9 | A node restarted without the catalog knew no revocations | They are in the checkpoint |
| 10 | An unused lease was renewed forever, so one idle gateway stopped all trimming of tombstones | It is rotated after an hour |
| 11 | Outdated Trust records reused a hospital ID | IDs come from a hash of the name |

Rejected for 4: comparing with the lease's opening index, which would refuse valid acknowledgements
until the lease rotates. The delay in 7 exists because an immediate check would lower the watermark
before an audit's report arrives, and the finding would not count.

New tests without a fault found: an unknown commit outcome, lease rotation under a running write, a
write that spans a restore, and snapshots of 40 MiB and 270 MiB (the second is `#[ignore]`, run once).

## Not fixed

| Limit | Reason or mitigation |
|---|---|
| Two old catalog disks can still lose writes | Replicas cannot detect it. A node that is down until new commits pass its watermark does not either |
| redb pages are verified only at open, up to 1 GiB | `check_integrity` needs exclusive access. A corrupt replica can answer wrongly, and its snapshots and backups carry the damage. A release still relies on one replica's map |
| A crash between finding damage and the checkpoint write | The next read or scrub finds it again |
| The transport has no memory limit across connections, and checks expiry only at the handshake | Revoke the peer |
| s3s compares version 2 and chunk signatures with `==` | No option changes it. Version 4 request signatures are compared in constant time |
| Closed leases are never trimmed | Segment keys and the verdict `Dead` need them. Two rows per lease; 40 busy gateways open about 4 million a year (computed) |
| Groups last owned before a restore are never released | The node may hold the only copy. The sweep still deletes their dead segments |
| A restored upload whose completion was lost is aborted after `upload_timeout` | Salvage before then |
| Two concurrent mutations with one start are ordered by arrival: the second succeeds without effect | Linearizable, but weaker than "the later start wins" |
| After a failed `fdatasync` of the Raft log, a restarted process can read pages that are not on the disk | Empty that replica's directory |

## Checked, no mismatch

| Assumption | Evidence |
|---|---|
| `ForwardToLeader` means that nothing was appended | Truncated and purged entries get `LogEntryDiscarded`, which becomes `OutcomeUnknown` |
| The log is purged only behind a durable state | `PurgeLog` waits for `Condition::Snapshot` |
| The leader's `local_committed` is a valid read index | It advances together with `cluster_committed` |
| Omitting `save_committed` serves no reverted read | The restart rule and the read index precede every answer |
| `limited_get_log_entries` can be empty after a truncation | openraft discards a stale read, and tolerates an empty one |
| A durable redb commit recovers quickly | `set_quick_repair` also enables two-phase commit |
| The kernel API leaves key limits to its caller | The sealer updates its key after 2^23 records |
| s3s logs the correct signature after a mismatch | The log filter always adds `s3s=off` |
| A projection is durable before its acknowledgement | Link, fsync, rename, directory fsync; a failed directory fsync is permanent |
