# A paused follower stalled reads for 3 s while the map changed

**Found by** a model tester, who paused each follower for 4 s during a rebuild. No election took place.

**Cause.** A lookup, and an upload at its node, wait for the map version that the catalog or the gateway names. Queries are hedged after 200 ms,
but the map came on one stream, which failed over only after 3 s of silence. The periodic return to the home replica also closed the working stream first.

| Option | Result |
|---|---|
| Read with the old map | Safe, but a read of a moved group can fail, and nodes must still wait before they authorize an upload |
| A shorter silence timeout | Keepalive frames for 1,000 idle streams, and still hundreds of milliseconds |
| Two streams at all times | Doubles the replicas' cost of each map change |
| Reconnect when a wait is overdue | Rejected on paper: waiting requests would restart a slow transfer of a whole map forever |
| **Hedge when a wait is overdue** | No cost while updates arrive within 50 ms |

**Fix.** The old stream stays open until the new one has delivered an update, and a map from the old one cancels the new one. Any gateway can name a version that
does not exist, so a process replaces its stream at most every 250 ms.

**The same kind.** The second query of `run_query_twice` always started at the replica after the first, and paid the 200 ms hedge delay each time while that one was paused.
It now starts where it last got an answer. The replicas' own confirmations already ask all peers at once.

**Tests.** `crates/common/rpc/tests/map_stream.rs`, `second_query_starts_at_the_replica_that_answered_the_last_one`.
