# A thousand nodes that overload the catalog

**Problem.** With 996 nodes on 8 busy cores, reads failed during an operator's replacement, and some starts never finished ([node-maps.md](node-maps.md)). The guess was streams that reconnect without backoff.

## Cause

These are single runs of the code before the changes, on 8 cores of a Zen 5 whose other cores were saturated.

| Run | Elections | Connections opened | Read p99 | Rebuild |
|---|---|---|---|---|
| Equal priorities | 0 | 2,605 | 0.39 s | 7 s |
| Equal priorities | 3 | 9,749 | 11.6 s | 27 s |
| Replicas at nice -15 | 0 | | 3.4 s | 11 s |
| Replicas and gateway at nice -15 | 0 | 3,281 | 0.82 s | 16 s |

1. **Idling takes half of the 8 cores.** A node woke 45 times a second, mostly for timers, at 50 to 70 µs each with cold caches. The profile is flat, so only fewer wakeups help.
2. **The trigger is the kernel's fair share.** Among 1,000 runnable threads, the leader's four get 3% of a core. It misses its heartbeats for 0.5 s, and is replaced.
3. **Retries sustain it.** Every node then hedges to all five replicas after 200 ms, with a handshake each, and retries several streams every 300 ms. The next leader starves too.
4. **Registrations have a feedback of their own.** Each was one map change, which wakes every node. Replicas merge changes within 20 ms, but under load commits are further apart than that.
   Starting 166 standby nodes took 22 s and 136 CPU-s, and 80 or more of them timed out in the leader's queue and joined it again.

## Options

| Option | Outcome |
|---|---|
| Delay the deltas that do not concern a node | Rejected: uploads name the gateway's map version, and would wait for it |
| **Commit up to 32 registrations as one change, and pause between an operator's batches** | Chosen. Nested `ApplyWithEvent` commands keep each event atomic, and release 0.8.0 applies them |
| Exponential backoff for every node | Not built: it slows a small cluster's failover, which has no such overload |
| **Delays that grow with the node count**, for hedges, retries and a node's hints | Chosen. The factor ends at 4, so that nodes still reach a new leader within `report_timeout` |
| Nodes at a higher nice value | Rejected: their CPU classes would collapse at nice 19 |
| **Replicas and gateways of a large development cluster at nice -15** | Chosen, where it is permitted. The replicas alone are not enough, as the table shows |
| **Events in place of four polling timers; the placement map written in the upload class** | Chosen |

## Result

Three alternating runs on an idle VM with 32 vCPUs of a Zen 3, with 2,000 objects of 1 MB and 83 reads a second for 12 s. No request failed, and no election occurred.

| | Release 0.8.0 | With the changes |
|---|---|---|
| Start of the cluster | 5.4 to 6.3 s | 3.7 to 3.9 s |
| Start of 166 standby nodes: CPU-s of the catalog and the other nodes | 76 to 78 | 13 to 15 |
| Idle: cores of all nodes; of the catalog | 1.8 to 1.9; 1.0 to 1.1 | 1.5 to 1.6; 1.1 |
| Read p99 during the replacement, ms | 43, 46, 44 | 38, 55, 38 |
| The same, with every process confined to 8 cores | 228, 212, 284 | 149, 252, 210 |
| Connections opened for the rebuild | 2,060 | 8,200 |
| Rebuild; on 8 cores | 2 s; 4 to 5 s | 3 s; 10 to 11 s |

**Release 0.8.0 already meets 100 ms on an idle machine, and the p99 has not measurably changed.** The earlier figures were those of shared cores.

The rebuilds are not equal. The newer build also bounds placement runs, which probably spreads the objects over four times as many groups, each with its own chain. That was not isolated, nor were the
single changes: the standby's start reflects the batches and the hints together, and the idle figure the timers. The collapse did not occur on the idle machine in either build, so its cure is argued and not measured.

## What remains

An idle node still wakes about 30 times a second, and the catalog uses a core for the nodes' polls, reports and heads. On 8 cores that is a third of the machine, and the p99 misses 100 ms.
