# Isolation between parties, and deletion on more than one word

## Release

**Problem.** One flipped index value on the replica that all nodes used made three new owners skip a
segment. Their watermarks passed it, the catalog released the previous owners, and those deleted it
although its verdict was "live". The object was lost.

| Option | Result |
|---|---|
| Read the release from two replicas | Does not help: the release is correct in the log. The watermark behind it is wrong |
| The new owner lists the index from two replicas | Doubles every node's steady load, and covers only this one cause of a wrong watermark |
| **The previous owner asks the new owner, for each projection** | Covers every cause. One request per 512 projections, during a release only |

The first two were rejected by argument, not built. Details that mattered:

- A confirmation names the assignment epoch, and the deletion rechecks it under the release fence. Without
  that, two nodes that exchange a group can each delete on the other's earlier confirmation.
- The released node is no longer in the map, so the request itself offers it as a source. The offer ranks
  below a healthy chain and does not count towards urgency, because a replaced operator can make it too.
- The new owner checks presence and size, not content. It verified the digest when it stored the projection,
  and an owner that lies could delete its own slot afterwards anyway.
- A release also deleted dead segments on one replica's verdict. That now takes two, like every other path.

## Safety facts

Revocations and the rolled-back incarnation shared the checkpoint, which is discarded when it does not
decode and deleted when a full disk cannot replace it. They now have two preallocated copies, and a write
updates both. Alternating between the copies would save an fsync, but damage to the newer one would undo a
revocation.

The existing rollback test had never depended on the stored fact: its wait matched the metric's help text
("rolled_back 1 if ..."), and the restarted node detected the rollback again from its saved watermark.
Corrupting the checkpoint in that test exposed this.

## Quotas

**Problem.** 1,100 reads that named a future map version held every read permit of a node for 3 s each, and
23 of 26 GETs failed. Connections, helper streams and a replica's queues had the same shape.

| Option | Result |
|---|---|
| A fixed share per party | With 46 parties, a lone hospital gets 2% of an idle node |
| Fair queueing | Needs waiting, and a helper must answer "busy" at once. It cannot take back a held permit |
| **A party may hold four times what it leaves free** | Of 1,024 permits, successive greedy parties get 768, 153, 31 and 6, and the Trust keeps 64 |

The rule needs two atomic counters and no list of parties, so it also counts buffered bytes on the data path.
Its weakness is in those numbers: three greedy parties leave 8 permits. The remedy for that is revocation,
which the Trust's reserve keeps possible. Dialed connections no longer count against the accepted ones, so a
flooded node still reaches the catalog.

Three resources needed something else:

- **Helper streams.** Charging the caller lets a target spend honest helpers' shares, by choosing the order
  of the chain. Charging the target lets a helper name an honest one, because plans are not signed. A party
  cannot leave itself out of a plan that it drives, so each omitted slot has a reserve.
- **Handshakes** have no identity yet, and one operator has 166 addresses. A full table evicts its oldest entry.
- **A replica's query threads** are waited for, not refused, so each party queues on its own semaphore first.

## Message sizes

A 16 MiB `DeleteObjects` from a node grew a replica from 24 to 436 MB, because an empty key takes 1 byte on the
wire and 24 in memory. A size limit alone cannot fix that for gateways, whose largest valid command has 24 MiB.
So the limit by role applies at the first frame header, and one pass without allocation then bounds every
list's length and charges the decoded size to the party's quota. Limits per command variant would have needed
the wire tags in a second place, and bound nothing that this does not.

## A node's limits, as of 0.9.0

A request is authorized before it takes a permit, and gets "busy" beyond these limits. Each is
shared: one operator or hospital gets at most 75% of it, or 80% of `transfer_memory_bytes` (I17).

| Resource | Limit |
|---|---|
| Waits for a newer map | 2,048 for `RepairBatch`, and 2,048 for other requests |
| Reads and `StatProjections` | A fair queue and `transfer_memory_bytes` per priority |
| Uploads | The same |
| `CheckProjection`, `VerifyProjection` and `ConfirmProjections` | 32 |
| `EraseProjections` and `ConfirmSweep` | 16 |
| `RepairBatch` | `repair.max_helper_streams` and memory per priority. A twentieth is reserved for the plans that omit each other slot, because a party can make honest helpers call on its behalf |

## Uploads that break off

Their space was held for two reasons: the lease stayed open for up to 5 minutes, and only the daily sweep asked
about unlisted segments. A gateway now replaces its lease after an uncommitted write, and a node asks about the
uploads that it has not seen committed. Shorter leases for everyone would have multiplied the catalog's lease
rows by ten. A node that restarts forgets its list, and leaves those uploads to the sweep.
