# Heads on nodes, and actions that wait for a settled commit

## Problem

Nodes deleted projections, and accepted new groups, on the word of whichever catalog they reached. Each way in which that catalog could be an old,
abandoned or rolled-back one had its own check: a poll of Raft terms, a poll of three other operators, vetoes, offers of groups, and counts of
unassigned groups. Model testers still found a partition that deleted live data, a rollback that lost a gateway's registration, and restored maps that
forgot holders. With a lease, one question replaces them: can any later catalog lack this commit without saying so?

## The guard

| Option | Result |
|---|---|
| Query, then ask whether the catalog's current position is settled | A rollback between the two requests settles another history |
| Compare with the settled head that the leader pushes | Needs no request, but a verdict has no position, and gateways have no such stream. Two mechanisms |
| **The leader answers the query, and holds the reply until a head that includes it is settled** | Chosen: `CatalogClient::run_settled_query`. One leadership covers both steps, and any query can guard any action |

- The leader confirms the request at once and sends the outcome as a second message. A reply held for 2 s would be hedged to every follower, about ten
  requests by the client's backoff, and after 10 s would be reported as an unreachable leader.
- Deletions wait for the periodic head, because each extra head costs an fsync on every node. One batch of 512 per head would limit a node to about 256
  deletions a second (calculated), so eight batches wait together.
- A node settles a map as soon as it gets a group, and records that version. So uploads read one value in memory, also after a restart.
- A gateway settles its registration before its first upload lease in each incarnation. Every mutation needs a lease, so the commit path has no new step.

## Storage

| Option | Result |
|---|---|
| Heads in the safety record | Two fsyncs a second, and each rewrites the revocations |
| **A record of their own, with ordinary heads in one copy** | Chosen. Damage to that copy loses one head. Promises and epochs go to both |
| The placement map in a `DurableRecord` | Written twice, and held in memory by every node |
| **Two padded files, found by the head's hash** | Chosen. The old map stays until the new head is durable |

Measured on 60 nodes on tmpfs, one run each, on a machine with a load average above 140:

| | Head writes per node and second | CPU ms per node and second | The same in 0.6.0 |
|---|---|---|---|
| Idle, with one gateway that renews its upload lease every 10 s | 0.10 | 2.8 | 2.4 |
| About six small uploads a second | 1.02 | 4.2 | 3.5 |

The head record had 1,037 bytes, and the placement map 95 kB. Neither 1,000 nodes nor a hard disk was measured. At 10 to 20 ms per fsync, heads
take 1 to 2% of a hard disk's time (calculated).

## What was wrong at first

- **Heads in the node's report.** A node reports only once it has a map, and a catalog without a lease sends none. Heads have their own stream.
- **Two other requests needed the lease.** A client learned new hosts from the map, and a process that had seen a restore checked each replica's incarnation
  with a query. So no node could reach the second restore of a cluster. `GetCatalogAddresses` now does both.
- **Streams stayed with an old leader.** In 5 of 16 seeds of `old-quorum`, nodes kept reporting to it, and the restored catalog counted them as down. The
  report stream now ends with its incarnation, and the stream of heads leaves a leader without a lease.
- **The term histories also rewound watermarks.** A restarted catalog can lose unsettled commits and reuse their indexes, and a node would skip those.
  A new epoch now lowers the watermarks to the last settled head.

## Not closed

A restored catalog is still a new incarnation, so a segment whose tombstone was trimmed before the restore stays unknown, and is kept.
