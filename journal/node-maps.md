# Node maps, and the lease with 996 nodes

**Problem.** Every node received each change of the cluster map twice: on its watch stream, and with the head that names the new placement map, which it then
decoded, edited, encoded and wrote. Release 0.6.0, with only the first, sent 1.4 GB per replacement and had a read p99 of 1.4 s. Release 0.7.0 sent 4.9 GB to start
996 nodes. In its one run it lost the catalog's leader while 166 standby nodes registered, and had none 120 s later.

## The watch stream

| Option | Outcome |
|---|---|
| Keep each node's last map on the replica, and compare | An earlier prototype. Each reconnection at another version, and so each hedge, resends the whole node map |
| Send only the records of nodes that share a group | Halves the start. A node that offers a copy may then be unknown to its owner |
| **Index each delta once, and filter it by a bitmap of groups** | Chosen. A stream holds 2 KB, and resumes from the shared history with one merged delta |

A node asks for the groups that its store lists, so it still finds the owner of a group from which it is released. Other nodes' `approved_bytes` are omitted, or a replacement would resend 166 certificates to everyone.

## The placement map

| Option | Outcome |
|---|---|
| Only some nodes store it | Rejected: a fence quorum and a lease quorum may share one honest node, which must have the map |
| Deltas, as in level 7 | Each node decodes megabytes, and a new leader sends the whole map |
| **Opaque parts with fingerprints** | Chosen. The leader sends the parts that a node does not report. The digest still covers the whole encoding |

## Measurements

996 nodes on tmpfs, 2,000 objects of 1 MB, 83 reads a second for 12 s around a replacement. The 24 cores were shared with compilers, so only the bytes compare well.

| Build, cumulative | Runs | Start: GB sent | Replacement: MB sent | Read p99, ms | Failed reads |
|---|---|---|---|---|---|
| Node maps and parts | 1 | 2.1 | 334 | 657 | 0 |
| Parts written without copies; issuers' certificates stored once | 3 | 1.8 | 264 to 268 | 128, 166, 400 | 0 |

In the run with 128 ms, other work took under two cores. The profile was flat: the rebuild's 8,000 new connections and wake-ups kept 17 cores busy for 2.5 s.

The next build collects releases, hints and the first registrations, and spreads the placement map over half a second. On 8 reserved cores it started in 14 s,
against 58 s (one run each). Its effect on the p99 is not measured, because no run had enough idle cores.

## What fails

With about 8 cores or fewer, the rebuild starves the replicas, which share the machine with 1,162 nodes. The catalog loses its leader, and the nodes' retries prolong that.
On 8 reserved cores 509 of 996 reads failed before it recovered. While compilers saturated the 24 cores, three starts and one rebuild failed. [node-storms.md](node-storms.md) has the cause and the changes.
