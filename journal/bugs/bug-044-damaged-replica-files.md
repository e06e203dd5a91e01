# Bug 44: a damaged `replica` file or a truncated state file ended every start

**Found by** real seed 52 and a model tester: `earlier/catalog_damaged_record_is_not_refilled` and
`earlier/stress_corrupt_replica_record_blocks_start`. The real seeds hid it by wiping such a replica (bug 116).

| Cause | Fix, taken over from be71e9e | Test |
|---|---|---|
| The record was read before the code that refills | A corrupt or missing record leads to a refill, once the others have a quorum. A directory without a state file is still refused | `damaged_record_or_state_file_is_refilled` |
| After a crash redb derives its layout from the file's size, and panicked | The header holds the file's minimum size, lowered and synced before a shrink | `truncated_or_locked_file_does_not_open` |
| A stop while redb created the file left a header without its magic number | That counts as corruption | `interrupted_creation_is_corruption` |
| One sync covered both header copies (a lead; no loss was seen) | The second is written after the first is durable | `no_sync_covers_both_header_copies` |

The last three tests were seen to fail without the fix. `unusable_directory_is_refused_with_its_path` had asserted the
exit that the first now forbids. The real seeds now fail if a corrupt replica does not refill itself.

**Cost.** Two more syncs per checkpoint of the state file. The size uses header bytes that earlier releases write as zeros
and ignore, so both directions open the file.

**Scripts.** The first passes. The second reads a metric before a refilling replica has registered it; it passes once an
absent metric counts as not ready.

**A fault of this fix.** The record holds the cluster ID, so its damage skipped the check of [bug 13](bug-013-foreign-directory.md),
and the refill deleted another catalog's files. The replica now verifies the slot grants of the state file, and counts only replicas
of that state's incarnation for the quorum. `other_catalog_with_a_damaged_record_is_not_deleted` fails without that. If the state
file is damaged too, nothing identifies the directory, and it is refilled.
