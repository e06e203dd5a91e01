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
| A ticket or an acknowledgement carries the age of a standing queue: over 2,500 rows for the log, or 512 streams for the runtime. Such a ticket gets no second sample | `service/overload.rs` |
| A gateway's write limit is a congestion window. It starts at 32, grows by one with each ticket or ended write, and follows the demand while it is unused | `adaptive_limit.rs` |
| On the leader's signal, or when busy nodes refuse a segment twice, it falls to 85% of the running weight, and then grows by 1, 1.3, 1.7... writes a round | The same |
| A write weighs its XML body, a large upload counts again for its commit, and the leader charges a deletion for its segments | The client's `admission.rs`, `discard_reads.rs` |
| A key's queue that has overflowed stays short while its refusals continue | `queue.rs` |
| A gateway's writes share 50 hedges and retries a second. A leader that answers other requests is not reported | `leader_load.rs` |
| A node refuses an upload at one to three times its limits, by a hash of the segment's ID, and drops one that is abandoned in its queue | `requests/admission.rs` |

**A stall is no overload.** Every signal needs a long queue as well as an old one, and refuses nothing by itself. Without a signal a key is refused only beyond
768 writes, as in 0.9.0, however low its limit is. **Tickets raise the limit**, and not only commits, because they need no disk: with commits alone, slow
catalog disks would need four rounds of several seconds to reach 512.

## Options that were reasoned about, not measured

| Option | Why not |
|---|---|
| A short timeout in the queue | A client with 256 threads on a slow cluster has the same waits, and must not be refused |
| Serve the newest write first | The oldest would wait for the whole timeout before their refusal |
| Lower the transfers' limit when they take over 1 s | A stall or a slow disk would refuse an ordinary burst |
| Refuse tickets by the queue's age | A ticket follows the body, so the upload is wasted |
| Infer the overload from the gateway's latency | It cannot tell a queue from a distant leader, a slow disk or its own CPU |
| Signal only the proposal queue's age | With Raft on its own threads that queue is short, and the backlog is in the runtime |
| Signal every hospital | A hospital with 50 PUTs a second would fall to 8 running writes because of another's flood |
| Date a mutation when it is queued, as before | Fair queueing reorders hospitals, and the last logged date is the floor of the next leader's clock |
| Give Raft a runtime, instead of the gateways | Leases, reports and administrators would have to move too |
| Nodes refuse by the request's arrival time | It needs a new field and agreeing clocks. The segment's ID is already shared |
| A limit per node in the gateway | A write would wait for five of six limits, and slow clients would hold them. One busy node costs no quorum, and a retry takes another group |

## Measured

`tests/s3/measure_overload.py` offers five times the peak of a closed loop, with Poisson arrivals of 1 KiB PUTs of new keys, on tmpfs. **Each figure is one run on 8 cores
of a machine at a load average of 60 to 220, so all are indications.** Peaks varied by a third between runs. The first version had a limit that started at 512, fell to 70%
and grew with time, and a queue that always held 256.

| Bottleneck | Build, seconds | Goodput, of the peak | Refusals: p99; over 1 s | Median success | Normal after |
|---|---|---|---|---|---|
| Five replicas on one CPU, 16 gateways | 0.9.0, 30 | 37% | 19 s; 95% | 15 s | Over 12 s |
| | Now, 60 | **78%** of the later peak, and 130% of the earlier | 1.1 s; 1.5% | 2.2 s | 2 s |
| | The same before the last commits, 20 | 111% | 0.46 s; 0.01% | 1.6 s | 2 s |
| The same, overwriting 10,000 keys with a Zipf distribution | Now, 20 | **48%** | **5.5 s; 9%** | 1.5 s | 3 s |
| The same, new keys of 0.3 MB, which saturated the nodes' and gateways' CPUs instead | Now, 10 | **25%** | **10 s; 68%** | 10 s | **9 s** |
| Replicas with 300 ms syncs, 16 gateways | Now, 60 | 95% | 29 ms; none | 4.7 s | 2 s |
| Nodes with 20 ms syncs, 8 gateways | 0.9.0, 30 | 6%, and 0 after 10 s | All were `ServiceUnavailable` | | Over 12 s |
| | Now, 60 | **72%** | 4 ms; 0.04% | 1.7 s | 1 s |
| One gateway on one CPU | Now, 20 | **55%**, and 52% with 0.3 MB | **39 s; 98%** | 19 s | **Over 12 s** |

None of these runs had an election or a 500. Uploads of 1 MiB or more had no run with a steady peak.

| Change by itself | Load | Before; after |
|---|---|---|
| The window, the short queue and reused connections, which were not separated | 64 gateways, 32,000 connections, replicas on one CPU | 48% with 7 elections and 2,900 500s; 117% with none. A later run had 80%, **one handover** and no 500 |
| The same | 16 gateways, with the nodes on the gateways' CPUs | 58%, a median of 4.3 s and 13,650 slow refusals; 142%, 1.1 s and 401 |
| A reduction to 85%, and a signal only once a full entry has left rows behind | Replicas with 300 ms syncs | 726 PUTs a second; 1,134 |
| Instead, a signal at 2,500 rows | The same | 1,134; 1,248 |
| Busy nodes end at most one run of segments a second | Nodes with 20 ms syncs | 43%; 78% |
| Instead, they end none during an overload (kept, because it leaves single busy groups as they were) | The same | 78%; 76% |

Slow disks commit both pending entries together, so a remainder after one entry is normal, which I had not expected. Two early results were artefacts. New nodes with slow
disks become faster for a minute, which showed 200% of the peak. Nodes that share the gateways' CPUs starve, because upload threads yield to refusals.

### On an idle machine

Commit 5203f1a3 on a Zen 5, one run each, for 60 s. The four ran at once, each on 8 cores of its own. They are the cases of `test_write_overload_*` in `tests/s3/long_known_issues.py`. None had a 500.

| Bottleneck | Peak, PUTs a second | Goodput | Refusals: p99 | Normal after | Elections |
|---|---|---|---|---|---|
| Five replicas on one CPU | 2,905 | 97% | 0.64 s | 1 s | 0 |
| The same, with Zipf keys | 2,189 | **45%** | **4.2 s** | 3 s | **1** |
| Nodes with 20 ms syncs | 674 | **74%** | 4 ms | 2 s | 0 |
| One gateway on one CPU | 1,957 | **61%** | **59 s**, and half of the requests got no answer | **Over 12 s** | 0 |

The testers' three loads then gave 1,467 of 1,765 PUTs a second on 32,000 connections without an election, no collapse on slow nodes, and a GET p99 of 10 ms beside 128 DeleteObjects.

## What the first version showed

Bounded entries alone did not keep the leader. The deletions waited over 10 s, and their gateway reported the leader as unreachable. One
handover also went to a voter that had merely finished the same entry first, hence the check at half of the stall.

With slow disks each entry waited 3 s for its predecessor and 3 s for itself, so it missed the fixed timeout of 5 s, and was appended again.

## What remains

- **Nodes signal only by refusing.** The limits therefore settle where some attempts are refused, and overshoot in the first 10 s. A mark on an acknowledgement
  would precede that, and needs a new reply. It was not tried.
- **The stall detector can still hand over.** With five replicas on one CPU of a busy machine, the leader applied nothing for the detector's time, while a follower
  did. 48 writes failed with 503. Whether an entry or the scheduler held it was not isolated.
- **Hot keys.** Under overload a write waits longer than the fence's tolerance, so a later write of its key refuses it after its upload. Those refusals were half as many
  as the successes, and take seconds. A shorter queue might avoid some, and was not tried.
- **Tickets raise the limit while nodes are the bottleneck.** With 0.3 MB objects it reached 512 on saturated CPUs, and busy nodes did not lower it within 10 s.
- **A gateway's own CPU.** From the lost goodput, a refusal costs about 230 µs, and a 1 KiB PUT 520. 90% at five times the capacity would need 13 µs. The pacer's 2,000
  refusals a second take 45% of the core, and the other 6,000 wait for a connection.
- **The start of an overload.** The 256 writes that wait at each gateway, or 25 s of large transfers, look like a burst, and keep their positions. Below 26 writes a
  second per gateway, some of them reach the timeout of 10 s.
- **An overflow can outlast its cause.** A client with over 1.5 times as many threads as the limit sustains it by its retries.
- **An overwrite of a large object counts only its new segments.**
- **A hospital's reads** share the gateways' runtime and its memory quota without a fair queue, and nodes' queries share Raft's runtime.
