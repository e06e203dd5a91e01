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

## Tests

`release_fixture.rs` has four. `backup_without_an_epoch_answers_no_gateway_before_the_nodes_report` pauses the nodes, and got 404 without the gate.
