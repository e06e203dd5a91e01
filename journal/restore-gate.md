# A restore from a backup without an epoch

## Problem

A backup of level 6, or of a later level before its first fence, has no epoch record. Its restored catalog needed no lease, and answered gateways until
a node reported a head: normally for 0.1 to 0.4 s, and indefinitely while the nodes were paused. An acknowledged object got 404.

A fix may add no round trip to a request, and no command to a log that 0.6.0 reads. A level 6 cluster that was restored long ago must serve throughout a rolling upgrade.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Require the lease in every restored incarnation | Level 6 issues no heads. Above it, `upgrade finalize` would interrupt a cluster that was restored long ago |
| A gateway that has seen level 7 refuses a catalog below it | Misses a new gateway, and a backup of level 7 |
| A node with another incarnation's head answers `IsSuperseded` differently | A running gateway queries the restored catalog before it has its map, so every request would need the confirmed incarnation. Gateways of 0.7.0 stay exposed |
| **The catalog refuses gateways until a fence quorum has reported** | One rule for every level, and for running, new and older gateways |

## Decisions

- **Nodes are served meanwhile.** A node of 0.6.0 opens no stream of heads, and reports only once it has a map.
- **A report without `gaps` identifies 0.6.0.** The process records are those of the backup, and may name 0.6.0 for a node that has since stored heads.
- **An upload lease is the durable marker.** Only a gateway opens one, its number is a commit index, and its row is never removed. So a row of this incarnation
  shows that the gate was open, or that an older release served it. Until then the state is in memory, and followers copy it with the lease.
- **`/health/ready` of a replica ignores the gate**, because a start-up script may wait for the replicas before it starts the nodes.
- **The quorum is a fence quorum**, which shares two slots with the lease quorum of a settled head. So a restore at level 6 now needs four operators
  instead of three, or `accept-loss --unfenced`.
- **A node skips its retry delay of 20 s** if it stores a head, or its map's incarnation has changed. The delay would otherwise keep gateways waiting.
- **A backup that ends before the placement of the groups is refused.** It may list no node, so a gate would need another source of the roster, and it contains no object.
  The check follows the replay, so such a snapshot with a later log restores.

## What remains

- The quorum is one of the backup's roster, from any disk. If the nodes of several operators were replaced or wiped since, they can answer before one with a head does.
  The first fence has the same limit.

## The resulting rules, as of 0.9.0

### Restores before feature level 7

If `upgrade finalize` has not raised the cluster to level 7, the catalog serves without a fence and adopts no map, once the nodes have reported. Repeat any
enrolment or replacement that the backup lacks. Replicas with a disk of the old incarnation are
ignored, even if three that were unreachable during the restore return as a quorum:

- Nodes and gateways durably refuse the ancestors of their incarnation, and every incarnation that they have left.
- A replica stops answering, until it restarts, once the host of one of its voters serves a restored catalog or refuses it as revoked. It checks twice a second.
- A gateway asks one node of each operator before its first answer, and then every second. While an operator is silent,
  it asks another of its nodes every 100 ms, up to eight. It refuses an incarnation that four operators have left. Until three
  have denied that, and 60 s after they last did, it answers 503, except to a revoked access key.
- A node asks other operators before it deletes dead projections.

If nodes of four operators reach neither the restored catalog nor a node that has, they depend on the second rule, which needs one
host that both catalogs share.

Empty replicas do not join a restore while one of its hosts answers from another catalog that a majority had joined, and
that has committed since the restore. Each host dates its own event, and the restore must be the later one both with and without the clocks' present offsets. If the restore is intended, stop the
replica that the empty ones name in their logs.

If placement groups moved after the backup, the nodes that store them offer them to the owners in the restored map.
A group that moved at three or more operators is readable again once the owners have copied it. Until then `status --nodes` counts it
as unreleased: keep those nodes running.

### Deletions at level 6

At feature level 6 the catalog has no lease. Instead, a node compares the catalog's Raft terms every second with those that it has seen, and
deletes a dead projection only if nodes of three other operators have denied, in the last 20 s, that a restore has superseded the catalog.
A node that reports such a restore stops these deletions, and `status` names it. One operator alone stops them for at most 7 days.
A group from before a restore is not released: the node asks its owner to copy what it lacks, and keeps it.

## Tests

`release_fixture.rs` has four. `backup_without_an_epoch_answers_no_gateway_before_the_nodes_report` pauses the nodes, and got 404 without the gate.

## Reproduction scripts that predate the fence

Ten scripts of model testers failed or were invalid on 0.9.0. None showed a product fault: each passed one run once its set-up followed the current procedure.

| Scripts | Cause |
|---|---|
| Six restores, and `old_leader_blocks_restored_catalog` | They never ran `catalog accept-loss`, so the restored catalog correctly refused requests. The copies follow the advice of `status`, with a lease of 10 s |
| `lost_key_locks_out_hospital` | It never ran `keyring accept-loss`, so the gateway was not ready. Its reads succeeded |
| `crt_client_loses_refusal_body` | The interpreter lacked `awscrt` |
| `long_copy_outlives_position_history` | The copy succeeded, beside 8,052 other writes instead of the required 9,000. The adapted one has slower links and twice the writers |
