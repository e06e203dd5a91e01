# Nodes that were cut off from the catalog served a revoked gateway

**Found by** a model tester: `known/partitioned_nodes_serve_revoked_gateway`. A download ended a minute after `revoke` had reported success.

**Cause.** Revocations travelled only in the cluster map, and reads need no current map.

**Fix.** `revoke` also sends the signed revocation to every node, which verifies, applies and records it. It names each node that does not confirm.
A node that neither the catalog nor the administrator can reach still serves. Ending that would end all reads in a catalog outage, which
another promise forbids.

**Test.** `administrator_delivers_a_signed_revocation_without_the_catalog`. It needs the new request, so it was not run without the fix.

**Result.** The script passes.

**Cost.** A new request to nodes, which earlier releases refuse. `revoke` waits up to 5 s per 256 silent nodes.

**No fix exists for the rest** (`isolated_nodes_serve_revoked`). Compare two runs in which a node hears only from one gateway, which is downloading.
In the first, the catalog is down and nobody is revoked. In the second, the catalog and the administrator cannot reach the node, and the gateway is revoked.
The revoked gateway can send the same messages as in the first run, since it needs nothing from the catalog there. So the node acts the same
in both: any timeout, lease or token that ends the second download ends the first. Passing revocations between nodes helps only where one of them is reachable, which this case excludes.

**A bound on the rest.** The argument above excludes an immediate refusal, not a late one, and no promise covers a download in a long catalog outage: a new read needs a lookup.

| Option | Result |
|---|---|
| Refuse after 10 minutes without the map stream | If three operators lose only the catalog, every read fails, although P5 promises it and the gateway reaches both sides |
| A token with an expiry time in each read | A signature check and a clock comparison on the read path; a wrong node clock refuses reads. A gateway whose key is revoked shares its successor's identity |
| Ask other nodes | Fails for a node that only gateways reach |
| **Gateways relay a signed list for the node's nonce** | Nothing on the read path but one monotonic time comparison per message. Any valid gateway also delivers the revocation itself, within 10 s |

The age counts from the nonce's creation, so a delayed list gains nothing. It restarts with the process: a stored time would need a trusted wall clock.
The rule waits for feature level 7, because older gateways relay nothing.

**Tests.** `revocation_age` in the node's tests. `isolated_nodes_serve_revoked` demanded the impossible refusal within 10 s. It now sets `max_revocation_age` to 8 s, and checks both
that a valid gateway still reads and that the revoked one's download ends.

**Independent check.** A second model found the argument sound. With `max_revocation_age` at 10 minutes the changed case fails, so only the age ends its download.
With the lease on, two isolated nodes served every read through a catalog outage of twice that age and an election, and a second gateway delivered the revocation.

It also found that `revoke` failed without the catalog's lease: the command first read the map's version, with a query that needs one. It now uses the first map of its stream,
which is as current. Test: `revocation_without_lease`, which fails without the fix.
