# Adopting the nodes' placement map after a restore

**Problem.** A restored map does not know which nodes received groups after the backup. Release 0.5 let each node list such groups in its registration, and placement
steered by those lists. An absent node lists nothing, so its host could receive a second slot. A drained one could move to another operator's host.
The listed segment counts went out of date, and capacity checks had to ignore `used_bytes` in every catalog that was ever restored.

| Option | Outcome |
|---|---|
| More fields in the registration | Absent holders still report nothing |
| Replace the map with the nodes' | It holds commit indexes of the lost history, the old catalog's addresses, and none of the backup's later revocations |
| Keep the sources of both maps | A node that the lost history has released would be a source again, on a host that may since have received another slot |
| Merge inside the replicated command | Every rule would be fixed for as long as logs replay |
| **Merge on the leader, and log the difference** | Chosen. `merge_maps` is a pure function, and replicas check only invariants |

## Details that were not obvious

- **No index of the lost history may survive.** An epoch above the restored commit index would never be reached by a watermark, so no previous owner would be released.
  A slot whose sources change gets the command's index, also if its owner is the same: it may have lost and regained the group.
- **The nodes' map can be older than the backup.** It changes with owners, hosts and the membership, but not with releases or approvals. Adopting it would undo those.
  Comparing version numbers was the first idea, and is wrong, because a rollback reuses them. The leader instead rebuilds its own map at that version from the stored deltas, and compares the contents.
  If the deltas have been compacted it adopts the map, and the released nodes are sources until their owners confirm the groups again.
- **The nodes' map has no record of rebuilds.** Each slot with a new holder counts as rebuilding, which ends with its first complete reports.

The test applies up to 40 random registrations, host changes, drains, releases, revocations and replacements around a backup, for 60 seeds.

## Capacity and balance

With the map adopted, no node stores a group that the catalog does not know, so `used_bytes` counts again after a restore. Two other gaps in plans were closed with it:

- A second plan took a recipient's deleted data for the groups that it had yet to copy. Plans now add the node's `pending_bytes`, and the whole of each group that its report does not name yet.
  The reported bytes alone miss a plan that follows within one report. Counting every unreported group blocks plans after each restart, so only groups gained since the node came up count.
- Placement reacted only to events, so a node that was down during a revocation never got its share. A slot is now rebalanced every `mark_in_delay` while all its `In` nodes have been healthy for that long.
  Rebalancing during an outage was rejected: it would rebuild groups of a node that is about to return.
- A node could always reach the load of its siblings, because the estimate is too high for small objects. That gave a full disk 20 of 40 groups.
  Subtracting deleted data from its capacity would deny an equal successor its last group, so the exemption instead ends where the live bytes alone do not fit.

## Independent check

A second model found that `outdated_segment_count_*` had been weakened to accept those 20 groups. It expects none again, and the share once the space is free.
`host_of_an_absent_holder_*` and `drained_holder_cannot_move_*` fail without the adoption, `second_plan_*` without `pending_bytes`, and
`drain_in_a_restored_catalog_*` with the lists of level 6, each at its intended assertion. On real clusters, all objects were readable after restores that followed
a replacement, drains, added nodes and revocations, after a second and higher head, and after `--unfenced`.

## What remains

- A catalog restored below level 7 has no map to adopt, and keeps the lists and their limits until it is finalized.
- `accept-loss --unfenced` without a map forgets the moves since the backup.
