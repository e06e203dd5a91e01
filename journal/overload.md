# Overload of the catalog and of nodes

## The problem

In 0.9.0 each queue refused by itself, and a waiting write made more work: renewals, second tickets, hedges and retries. Model testers
found three collapses. [Admission](admission.md) protected a gateway, but nothing limited the sum of all gateways' writes.

| Load on 0.9.0 | Result |
|---|---|
| One access key, 128 concurrent DeleteObjects | 2 to 10 leader changes; another hospital's GET p99 of 2 to 5.5 s |
| 32,000 connections on a CPU-bound catalog | 2,100 PUTs a second fell to 33, with 11 to 14 leader changes |
| 2,000 connections on nodes with 8 ms syncs | 300 PUTs a second fell to 0 |

They had tried, each without enough effect: no retries; no age limit on nodes; no renewals, second tickets or hedges; entries of 32 KiB.

## The design

A write is refused before its body, by its gateway's request queue. The leader and the nodes only make that queue narrower.

| Mechanism | Where |
|---|---|
| An entry closes at 1,000 rows. The Trust's commands go first; each hospital's mutations, and each party's other commands, have a fair queue | `proposal_scheduler.rs` |
| A replica serves gateways on a runtime of their own | `listener.rs` |
| A stalled leader hands over only to a voter that was ahead at half of the stall | `election.rs` |
| The commit timeout grows with the quorum's disk latency | `proposals.rs` |
| A ticket or an acknowledgement carries the age of a standing queue, the log's or the runtime's. Such a ticket gets no second sample | `service/overload.rs` |
| On that signal, or when busy nodes refuse a segment twice, a gateway runs 70% of its writes, at least 8, and then grows by 16 t² | `adaptive_limit.rs` |
| A gateway's writes share 50 hedges and retries a second. A leader that answers other requests is not reported | `leader_load.rs` |
| A node refuses an upload at one to three times its limits, by a hash of the segment's ID, and drops one that is abandoned in its queue | `requests/admission.rs` |

**A stall is no overload.** Every signal needs a long queue as well as an old one: over an entry's rows, over 512 streams, or over 512 uploads
on a node. A signal refuses nothing. A write is refused only if 256 of its access key wait, or after 10 s, as before.

## Options that were reasoned about, not measured

| Option | Why not |
|---|---|
| Refuse tickets by the queue's age | A ticket follows the body, so the upload is wasted |
| Infer the overload from the gateway's latency | It cannot tell a queue from a distant leader, a slow disk or its own CPU |
| Signal only the proposal queue's age | With Raft on its own threads that queue is short, and the backlog is in the runtime |
| Signal every hospital | A hospital with 50 PUTs a second would fall to 8 running writes because of another's flood |
| Date a mutation when it is queued, as before | Fair queueing reorders hospitals, and the last logged date is the floor of the next leader's clock |
| Give Raft a runtime, instead of the gateways | Leases, reports and administrators would have to move too |
| Nodes refuse by the request's arrival time | It needs a new field and agreeing clocks. The segment's ID is already shared |
| A limit per node in the gateway | A write would wait for five of six limits, and slow clients would hold them. One busy node costs no quorum, and a retry takes another group |

## Indications

**These are not measurements of speed.** Each is one run of a development build on 8 cores of a shared machine, at a load average of 100 to 400, on tmpfs.

| Load | Only the first three mechanisms | All |
|---|---|---|
| 128 concurrent DeleteObjects: leader changes; the other hospital's GET p99 and failures | 4, 5; 0.94, 1.18 s; 0 | 0; 0.58 s; 0 |
| 2 PUTs a second, each fsync of all five replicas delayed by 1.5 s | 52 of 81 succeeded; no leader change | 81 of 81, p50 6 s |
| Nodes with 8 ms syncs: PUTs a second on 400; 2,000 connections | Not run | 214; 396 |
| Replicas on one CPU, 10 gateways: PUTs a second on 500; 6,000 connections | Not run | 484; 607; no leader change |

No run had the signal on tickets. In the last one no PUT ended in the first 6 s, and the gateways' limits then fell to between 94 and 324.
The machine starved the gateways too, so it does not show that the catalog was the limit. The testers' 32,000 connections were not repeated.

Bounded entries alone did not keep the leader. The deletions waited over 10 s, and their gateway reported the leader as unreachable. One
handover also went to a voter that had merely finished the same entry first, hence the check at half of the stall.

With slow disks each entry waited 3 s for its predecessor and 3 s for itself, so it missed the fixed timeout of 5 s, and was appended again.

## What remains

- **Tuning on an idle machine.** Every constant above is a first guess.
- **`SlowDown` within 1 s.** 256 writes wait however narrow the queue is, so an admitted one can take seconds, and one is refused only after 10 s.
- **The first burst.** A gateway starts with up to 512 writes, and learns of the overload from their replies. A mutation that waits over
  10 s is sent again, and can end with an unknown outcome. Renewals of tickets continue.
- **Only the request queue adapts.** Transfers of 1 MiB or more and large XML bodies leave it, and are bounded by their own fixed queues.
- **A node's memory share refuses without the shared priority**, and a fast node can reach it before its queue is old.
- **A gateway's limit counts requests, not rows.** So one key's large deletions also narrow the queue of other keys at that gateway.
- **Rows are those that a command names.** An abort or an expiry of uploads, and a deletion of large objects, change many more.
- **A hospital's reads** share the gateways' runtime and its memory quota without a fair queue, and nodes' queries share Raft's runtime.
- **Repair has no guaranteed rate.**
