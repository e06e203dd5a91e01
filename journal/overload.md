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

## The second version

It changes no message and no order rule.

| Mechanism | Where |
|---|---|
| The stall detector does not count a check at which a thread that writes the state is runnable ([bug 1560](bugs/bug-1560-starved-leader-hands-over.md)) | `writer_threads.rs` |
| A queue that overflows a lowered limit starts its newest write, and refuses those that have waited 100 ms ([bug 1561](bugs/bug-1561-hot-keys-under-overload.md)) | `queue.rs` |
| For 5 s after a fence has refused a write, a ticket that takes 100 ms longer than the fastest is a signal | **Removed** ([bug 1661](bugs/bug-1661-longer-route-counts-as-overload.md)). The figures below include it; without it, one run gave 62% with hot keys |
| A write raises the limit when it is stored, instead of at its ticket. The first refusal is a signal if a quarter of the nodes are busy ([bug 1562](bugs/bug-1562-limit-overshoots-nodes.md)) | The client's `admission.rs`, `busy_nodes.rs` |

### Each option by itself

One build with switches, on an AMD EPYC VM with nothing else. Four cases ran at once, each on 8 cores, for 25 s, on tmpfs. Each figure is one run, and peaks varied by a quarter.

| Case | Option | Goodput | Refusals' p99, s | Wait for the start; for the ticket: p90, ms |
|---|---|---|---|---|
| Hot keys | None | 41%, 49%, 48% | 5.4, 3.8, 3.8 | 1,125 to 2,403; 345 to 478 |
| | Waiters expire after 100 ms | 64% | 3.7 | 488; 433 |
| | That, and the newest starts first | 62% | 3.7 | 554; 397 |
| | Both, and the leader signals at 128 streams and 30 ms | 93% | 1.0 | 226; 94 |
| | Both, and a ticket of over 150; 100 ms is a signal | 82%; 101% | 1.0; 0.8 | 200; 110, and 309; 109 |
| Catalog, new keys | None | 98% | 0.7 | 1,492; 375 |
| | Both, and the leader's earlier signal | **89%** | 0.8 | 435; 180 |
| | Both, and a ticket of over 150 ms is a signal | **85%** | 0.7 | 323; 161 |
| Nodes | None | 84% | 0.003 | |
| | The limit grows with stored writes | 87% | 0.004 | |
| | The first refusal is a signal | 85% | 0.003 | |
| | A refused segment does not count in its run; with the first option too | 87%; 83% | 0.003 | |
| | All three | 98% | 0.003 | |
| | The first two, and the new queue | 99% | 0.8 | |

A short queue alone is not enough, because the ticket waits too. A short ticket costs new keys a tenth of their goodput, probably because log entries shrink. So it is required only
while writes conflict. Starting the newest first shows no gain at five times the capacity; it is kept because at twice the capacity the oldest would wait for half of a write's duration.
The runs' count was a wrong guess, and was dropped.

### Before and after

Three alternating runs of `measure_overload.py` in the same layout, for 60 s, or 25 s for the gateway. **Other tenants took 5 to 7% of the VM's CPU time in the first pair**, and the peaks before
and after one overload differed by up to two times. Goodput is relative to the higher, so the catalog's figures are low on both sides.

| Bottleneck | Goodput before | After | Refusals' p99 before, s | After | Normal after, s: before; after | Elections before; after |
|---|---|---|---|---|---|---|
| Catalog, hot keys | 28%, 36%, 37% | 68%, 67%, 84% | 10.6, 5.6, 4.1 | 1.7, 1.4, 1.1 | 4, 4, 2; 1, 1, 1 | 1, 0, 1; none |
| Catalog, new keys | 61%, 70%, 76% | 72%, 83%, 88% | 1.1, 0.6, 3.5 | 1.0, 0.9, 2.2 | 3, 2, 2; 3, 1, 2 | None |
| Nodes with 20 ms syncs | 87%, 93%, 99% | 100%, 102%, 98% | Under 0.03 | 0.5 | 8, 2, 1; 0 | None |

The nodes' gain is within the spread of the old runs. It is in the first 5 s, which had 258 to 292 PUTs a second and now have 362 to 451, and in the successes' p99, which fell from 8 s to 2.5 s.
No write failed for busy nodes, against 17 to 74. **The cost:** the median refusal takes 0.12 to 0.22 s instead of a few milliseconds, and most have had their signature checked.
The closed loops of 2,048 clients, which precede each overload, reached 961, 1,502 and 2,228 PUTs a second of hot keys before, and 1,131, 1,391 and 1,545 after. That may be a loss, and is within the spread.

That version measured the tickets in the client. The final one does so in `leader_load.rs`, and had three more alternating runs of 30 s, with two clusters for hot keys. Other tenants took 8% in one of its runs.

| Bottleneck | Goodput before | After | Refusals' p99 before, s | After | Elections before; after |
|---|---|---|---|---|---|
| Catalog, hot keys | 35%, 31%, 58%, 37%, 37%, 40% | 72%, 61%, 92%, 61%, 102%, 78% | 3.9 to 8.4 | 0.9 to 2.6 | One; none |
| Catalog, new keys | 67%, 82%, 70% | **59%**, 80%, 99% | 6.9, 1.2, 0.8 | **11.8**, 0.9, 1.2 | None |
| Nodes with 20 ms syncs | 86%, 95%, 82% | 88%, 101%, 97% | 0.004 | 0.7 to 0.8 | None |

The nodes' latency was normal after 2, 9 and 1 s before, and after 7, 2 and 9 s now. The hot keys' closed loops reached 1,155 to 3,010 PUTs a second before, and 1,230 to 3,254 now.

### A gateway's own CPU

**Not fixed.** If a refusal costs the fraction f of a success, and all are prompt, goodput at five times the capacity is (1 - 5f) / (1 - f). 90% needs f = 2.4%, or 13 µs beside a PUT of 540 µs.
A C program that only reads each request and writes a fixed 503, in batches on one `epoll` thread, needs 11 to 16 µs on the same VM. So the two system calls use the whole budget, before any
parsing, TLS or audit record.

| Refusals | Goodput | Their p99, s | Normal after, s | Cost of one, from the lost goodput |
|---|---|---|---|---|
| At most 2,000 a second, as released | 49 to 58% | 27 to 42 | Over 12 | About 200 µs, on 6,000 connections |
| That, and the audit thread waits 2 ms after a refusal's record | 51%, 62%, 65% | 33 to 42 | Over 12 | About 180 µs |
| Not paced | 2% | 2.0 | 1 | 110 µs |
| Not paced, and the audit thread preempts no other | 22% | 0.7 | 1 | About 100 µs |
| That, and 128; 32 refusals per round of the scheduler | 21%; 34% | 0.7; 6.6 | 1; 7 | |

None was kept. Prompt refusals would cost two thirds of the remaining goodput, and a client that retries at once would take it from other keys too. The long waits are in the load generator's queue for one of its
6,000 connections; a request that has one waits 3 s. The profile is flat: 18% in glibc's allocator, 10% in context switches, 11% on the audit thread, and no function of the gateway above 1%.
A loop below hyper for the connections of a refused key might reach 30 µs and 75%, by extrapolation. It would be a second HTTP server, and was not built.

### Large PUTs of one key

`test_saturated_gateway_accepts_large_overwrites_of_one_key` still fails, and nothing was tried, for this reason. Let two uploads stall at time 0 and end at 1 s and 1.1 s. The gateway observes the same if the second
one's client left at time 0 with its body in a proxy, and the first one's client sent its body afterwards. The second must then not undo the first ([bug 1492](bugs/bug-1492-send-times-undid-an-upload.md)), and the reverse order
has the same counterexample. So one must be refused, or acknowledged without effect, which was wrong beside conditions. Only a gateway that reads every body without a stall avoids that, and a saturated one cannot.

## What remains

- **Hot keys miss the goal.** Fences still refuse one write for every 10 to 15 successes, and those refusals take over 1 s.
- **The leader's signal can be absent.** In the first run with new keys of the last table, on both sides, the observed gateway's limit stayed at 512 for 10 s or more. The backlog may wait in sockets, where
  the leader does not count it. That was not isolated.
- **A gateway's own CPU**, as above. The pacer's rate is fixed, so on a gateway that got a third of a core the refusals took all of it, and one PUT a second succeeded for 10 s.
- **Reads** were not changed or measured again.
- **Nodes signal only by refusing.** A mark on an acknowledgement would precede that, and needs a new reply. It was not tried.
- **Objects of 0.3 MB on saturated CPUs** were not measured again.
- **The start of an overload.** The writes that wait at each gateway look like a burst until its queue overflows, so their refusals are late.
- **An overflow can outlast its cause.** A client with over 1.5 times as many threads as the limit sustains it by its retries.
- **An overwrite of a large object counts only its new segments.**
- **A hospital's reads** share the gateways' runtime and its memory quota without a fair queue, and nodes' queries share Raft's runtime.
