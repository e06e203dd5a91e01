# Review against the dependencies

There were two passes, each by a model that wrote none of the code. The [second](#second-pass) covers
what the first did not read.

## First pass

It read most of the catalog, its state machine, the projection store,
the node, rpc, the client's commit, lease and audit code, the TLS layer and the gateway's main
operations. It compared them with the source and API documentation of openraft 0.10.2, redb 5.0.1,
rustls 0.23.49 and s3s 0.14.1. RFC 8446, Linux file semantics and the S3 API were compared from memory.
Not read: the codec, repair, the client's streaming, the transport's flow control, placement and salvage.

### Fixed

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

### Not fixed

| Limit | Reason or mitigation |
|---|---|
| Two old catalog disks can still lose writes | Replicas cannot detect it. A node that is down until new commits pass its watermark does not either |
| redb pages are verified only at open, up to 1 GiB | `check_integrity` needs exclusive access. A corrupt replica can answer wrongly, and its snapshots and backups carry the damage. A release still relies on one replica's map |
| A crash between finding damage and the checkpoint write | The next read or scrub finds it again |
| s3s compares version 2 and chunk signatures with `==` | No option changes it. Version 4 request signatures are compared in constant time |
| Closed leases are never trimmed | Segment keys and the verdict `Dead` need them. Two rows per lease; 40 busy gateways open about 4 million a year (computed) |
| Groups last owned before a restore are never released | The node may hold the only copy. The sweep still deletes their dead segments |
| A restored upload whose completion was lost is aborted after `upload_timeout` | Salvage before then |
| Two concurrent mutations with one start are ordered by arrival: the second succeeds without effect | Linearizable, but weaker than "the later start wins" |
| After a failed `fdatasync` of the Raft log, a restarted process can read pages that are not on the disk | Empty that replica's directory |

### Checked, no mismatch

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

## Second pass

Read: the codec and every `unsafe` block; repair's plans, masks, links, target and helper choice; the
client's reads and writes; the gateway's operations, signatures and bodies; the transport; placement;
salvage. Not read: repair's admission and suspects, the node's planner, the client's health table and the
gateway's audit log.

Sources opened: the source of s3s 0.14.1 (request routing, signatures, headers, XML, chunked bodies);
the S3 service model of botocore 1.43.127; rustls 0.23.49's `conn/kernel.rs`; RFC 8446 from the end of
4.6.3 to 5.4, in `tlswg/tls13-spec`; Linux man-pages 6.03 for `fsync`, `rename`, `open` and `statvfs`.

### Fixed

The tests of 12 to 17 fail without their fixes. The assertion for 18 was run only with its fix, and 19
and 20 have no test: they need a power cut, and a file system with two block sizes.

| | Fault | Fix |
|---|---|---|
| 12 | `x-amz-meta-a: =?=` panics in s3s's RFC 2047 decoder. A release build aborts on a panic, so any client with a write right could stop the gateway | 400 before s3s parses it |
| 13 | The same decoder discards plain words between encoded ones, so metadata was stored incomplete | The same check |
| 14 | s3s skips CDATA sections: DeleteObjects of `scan<![CDATA[&1]]>` named the key `scan` | 501 |
| 15 | With an outdated keyring, or three projections of a one-segment object, salvage restored the previous version and exited with 0 | It counts other hospitals' segments apart, and exits with 1 for any other that it cannot open |
| 16 | A connection in use outlived its certificates without limit | No new stream after the expiry; closed 5 minutes later |
| 17 | The 2 GiB limit on unread messages was per connection, and one operator can open 16,384 | Accepted connections share it by issuer, since an operator can certify any number of nodes |
| 18 | A wrong `x-amz-checksum-type` on completion got `InvalidRequest`; the service model says `BadDigest` | `BadDigest` |
| 19 | Salvage synced its files but not their directories | `syncfs` at the end |
| 20 | Disk space was counted in `f_bsize`; the unit is `f_frsize` | `f_frsize` |

The first fix for 16 closed the connection at the expiry itself. A renewed gateway then lost all its
connections at once, and a PUT got 503 in 2 of 12 runs. With the 5 minutes, 24 of 24 passed. Streams
that last longer, such as a node's reports, still reconnect once. With the period cut to 2 s, so that
the test covers that moment too, 12 of 12 passed.

The gateway's tests of malformed input had missed 12 and 14. They try a fixed list of values, and accept
status 200. Both were found by reading s3s for slices and ignored events.

### Fuzzing

Only transport frames and projection files had fuzz tests. The `fuzzed` tests add catalog commands,
queries, reports, map deltas, snapshots, the log and replica files, node requests, manifests, recovery
records, keyrings, certificates, signing requests, key files and chunked bodies. They found no fault in
100,000 mutants per input (30,000 for node requests). They are seeded, not coverage-guided.

Faults were planted in five of the six crates, none in `pki`: no record checksum, no check of
`capacity_bytes` or of a repeated segment, a larger limit on parts, a rewritten line end, and no range
check. Each crate's tests failed, except for the range check: the node replies before it reads the second
range. That test now checks the length too, and fails.

Not fuzzed: Raft's messages between replicas, the node's `identity` and `checkpoint` (every truncation
and one flip per byte are tested), and TOML configuration. Fuzzed repair plans stop at certification,
because the mock catalog registers one node; the privacy tests cover the later checks.

### Format version 1

The fixture was written after the first pass's additions: it has the `FINDINGS` table and checkpoint
variant 1. The tables of `docs/reference/catalog-format.md` agree with the code; `docs/reference/format.md` omitted the
checkpoint's variants. The fixture test cannot fail on an unreadable checkpoint, which a node discards,
or on a log command that the fixture lacks. `encoding_is_frozen` now fixes the checkpoint and every
internal command.

### Known kinds of fault

Each had a test already.

| Kind | Test |
|---|---|
| Padding from a reused buffer | `boundary_sizes_repair_to_the_same_bytes_and_decode_from_all_subsets`, `second_encode_into_dirty_buffers_is_identical` |
| A truncated, empty or zeroed file | `reads_stay_right_and_scrub_restores_the_bytes_of_damaged_files` |
| One irreparable segment stops a batch | `irreparable_object_is_named_stops_no_other_and_ends_with_its_deletion` |
| Repair of a deleted object never ends | `repairs_do_not_bring_back_collected_segments` |
| A write during an outage stays degraded | `object_written_during_an_outage_reaches_six_projections_without_a_read` |
| Abort or Complete races with Complete | `test_abort_and_second_complete_race_with_complete` |
| Collection after a partial scan | `catalog_outage_and_failed_scan_delete_nothing` |
| Chunk framing stored as content | `test_every_signing_mode_stores_the_same_bytes` |

### Not fixed

| Limit | Reason or mitigation |
|---|---|
| Closed leases, groups owned before a restore, redb's unverified pages, s3s's `==` | As in the first pass. The docs state each. A version 2 signature cannot be compared outside s3s without a second verifier |
| Any other panic in s3s ends its connection; it aborted the gateway until panics were isolated per connection | Its `unwrap`, `expect` and slice expressions outside generated code and form uploads were listed, and no other reachable one was found |
| An operator can hold 2 GiB and all connections of another's node | Revoke it |
| 44 slow large uploads use a gateway's whole write budget | `write_memory_bytes`; in `docs/internals/gateway.md` |
| A node that changes its `host` can leave two owners of a group on one host | Only if no other node can take the group |
| An oversized TLS record gets the alert `unexpected_message`, not `record_overflow`, and a fragmented KeyUpdate is refused | Both end the connection, and no Coravel peer sends either |
| A checksum algorithm header without a checksum is accepted; S3 answers 400 | The gateway computes and stores that checksum |
| Arm | No Arm standard library for this compiler was available. All architecture-specific code is in `reprojection/src/vector.rs`; see [codec.md](codec.md) |

### Checked, no mismatch

| Assumption | Evidence |
|---|---|
| The codec's `unsafe` is sound | Two transmutes of equal size, and intrinsics whose types only the feature-detected entry points name. All indexing is checked |
| I5 to I8 | Every check precedes the request to the predecessor; the mask label has the whole plan, slots, positions and keys; the commit follows the digest; a raw read needs the stored header to equal the authorized one |
| No pooled buffer leaks earlier bytes | Each is filled whole, zeroed, or cut to an authenticated size |
| Credit cannot deadlock | A sender without credit has unread messages at the receiver, and taking them grants it |
| Record protection follows RFC 8446 | Nonce, associated data, padding scan, the limit of 2^14 + 1, and KeyUpdate alone in a record under the old key |
| Conditions follow the service model | `If-Match` overrides `If-Unmodified-Since`, and `If-None-Match` overrides `If-Modified-Since`. Every `x-amz-*` header of the eight main operations is implemented or refused |
| Each durable rename is followed by a directory `fsync` | Projections, node records, the Raft log, snapshots, keys and the keyring |
