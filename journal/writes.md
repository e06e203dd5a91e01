# Writes: quorum, retries and message size

The setup and its noise are those of [reads.md](reads.md). Each run writes twenty 60 MB objects, four at a
time, to a new cluster, so it includes the first touch of every pooled buffer.

## Data message size

One message per block (64 KiB) keeps a stripe's six outputs in L2; a larger one saves system calls and
wakeups on both ends. The size was made a variable for this run. Gateway + node CPU-s per GB, three
alternating runs:

| Stripes per message | CPU-s per GB |
|---|---|
| 1 | 7.80, 8.18, 8.07 |
| 2 (first default) | 7.77, 7.37, 7.57 |
| **4** | 6.71, 6.91, 7.15 |
| 8 | 7.06, 7.57, 7.04 |

That is far above the goal of 4.5. In a profile of the gateway (5.3 CPU-s per GB), MD5 had 35% of the
samples, system calls 27%, AES-GCM 10%, BLAKE3 6%, the encoder 3% and all user-space copies 2%. The nodes
took 2.4 CPU-s per GB.

## Segment size and placement

Three alternating runs; reads are a closed loop of 8.

| | Write CPU-s per GB | Read CPU-s per GB | Gateway peak RSS, MB |
|---|---|---|---|
| 8 MiB | 7.66, 7.41, 7.01 | 1.85, 1.94, 1.73 | 235 to 248 |
| **16 MiB, a group per segment** | 7.35, 7.13, 6.80 | 1.87, 1.86, 1.82 | 206 to 249 |
| 64 MiB | 6.83, 6.52, 6.63 | 1.86, 1.84, 1.75 | 261 to 293 |
| 16 MiB, a group per object | 7.38, 6.57, 7.07 | 1.83, 1.93, 1.86 | 183 to 234 |

64 MiB saves 6% of write CPU, but a large write would reserve 166 MiB in place of 46. Placement made no
measurable difference with 12 nodes on tmpfs. A group per segment stays the default because it spreads a
large object over more disks; that benefit is unmeasured. The segment size remains a setting; a group per object was removed.

## The sixth projection

Each projection has its own task and queue, and the encoder waits only for the fifth fastest. The sixth
queue can grow to one projection, which the write has reserved. At the quorum the sixth transfer moves to a
separate budget, or is cancelled if that is full. Cancelling it always would be simpler, but would turn
nearly every write into a repair, since some node is always last.

With one operator paused for 4.5 s of a 6 s run at 40 writes of 2 MB per second, no write failed, p50 was
14 ms, the slowest took 39 ms, and 117 of 240 sixth projections were left to repair.

## Retrying a segment

A segment that loses its quorum needs a new ID and key stripe (I3), so its plaintext is kept until five
nodes have it: two segments per write. It is copied into pooled buffers. Keeping the HTTP layer's chunks
would save that copy, but a small chunk can pin a large buffer, which no budget could account for.

A commit can also be refused much later, when an operator is replaced or the lease closes during a long
upload. Keeping the plaintext until the commit would make memory grow with the object. The segment is read
back from the nodes that acknowledged it and stored again, which needs no extra memory.

## Hints and stale observations

The catalog's hints and the client's own failures can both be out of date. Hints only order the groups. The
client's own failure excludes a node, but before a write is refused the excluded owners are probed, so the
first write after a restart succeeds.

## A second silent owner

While one operator is lost, each segment needs all five other owners. A pause of one then delayed uploads by 6.1 s in `coravel-simulation recovery paused-node`: 3 s until the transfer's
`silence_timeout`, and 3 s more for the same node to confirm the upload's earlier segments. Both waits ignored that the operator's other node was available.

| Option | Consequence |
|---|---|
| A shorter `silence_timeout` | A retransmission or a short stall then fails sixth transfers and reads, and refuses writes in a cluster that has no other group |
| Count the paused node's acknowledgement | It may have been restarted from an older disk, so four copies would be acknowledged |
| Write a second copy after a fixed delay | Doubles the load of slow disks and full links, where nothing has failed |
| **Probe the owners that the quorum waits for, and leave if they are silent and a healthy group exists** | Chosen: 0.1 to 1.0 s over ten seeds of that script |

The probe uses the connection and threads of reads, so a node that is short of CPU time or has a slow disk answers it. The write leaves only while four owners keep up, which excludes the gateway's
own link as the cause, and only on a segment's first attempt.

That applied to at most eight stored segments, because storing more again, one by one, could take longer than the pause. An upload now leaves at any count, stores up to eight segments
at a time, and stops as soon as the node confirms them. In `recovery paused-large-upload`, with 64 segments of 256 KiB, a long pause delayed it by 4.1 to 4.4 s before (three seeds), and by 0.93 to 1.16 s now (ten seeds).
A pause of 0.7 s delays it by no more than that. No bound holds for every size: the node's share of the upload has to move, unless its unconfirmed acknowledgements count.

## The order of overlapping writes

Version 0.1.0 ordered writes by their start, the catalog position read when the request arrived. A slow PUT got
200 and was never visible if a later one finished first, and a re-sent part got 200 and then `InvalidPart`. That is
linearizable, so the history checker accepted it. The start exists to stop a stalled commit from undoing its retry.

| Option | Consequence |
|---|---|
| Read the position after the last byte, then write the recovery record | The read no longer overlaps the body: a serial round trip for every PUT with `Expect: 100-continue` |
| Read it after the last byte, while the nodes sync | The record is already on its way, so salvage would order by another position than the catalog |
| Order by the leader's log, and only check the connection | A gateway that pauses between the check and the send undoes the retry |
| **Keep the early start; the catalog refuses an overtaken first attempt** | No cost without overlap. With overlap: one more position read and commit, and the last segment is stored again |

The second attempt may lose silently, but only to a write that committed after its last byte, so there is no third.
The first two options also leave a tie: on an idle catalog a stalled commit and its retry read the same position, and
the first to apply wins. The refusal takes a commit index, which breaks that tie. The start itself still decides
whether an acknowledgement predates a release, which a late position would have weakened.

A paused gateway finds whole requests in its sockets, and gives them fresh starts. hyper drops a request when it
reads the end of the stream, but only after the bytes before it. So the client asks the kernel (`POLLRDHUP`) after
each position read and before each commit.

The history workload now holds back the last byte of some PUTs, and starts their events at that byte, which makes
the rule a case of linearizability. A second check finds an unanswered write that undoes a later one.

Salvage still needs the gateways' clocks for two second attempts with equal positions.

## A disconnect that the gateway never sees

The second attempt above read its position after the `Conflict`, so only `POLLRDHUP` kept it from undoing the client's
retry. HAProxy's defaults keep the gateway's connection open after the client's has closed. A paused gateway then
restored the old body, or deleted the new one, for every kind of mutation: 25 of the 26 cases of
`test_stalled_writes.py` failed. The one fact that survives a proxy is when the last byte arrived, so a position now
counts only if it was known by 100 ms after that.

| Option | Consequence |
|---|---|
| No second attempt | Every slow upload that overlaps a write, and all but one of several concurrent writers, get 503 |
| No tolerance | A position is always read after the arrival. An overwrite that follows its predecessor's 200 by a millisecond cannot be told from a stalled one |
| 503 whenever the position is late | No state, but every small PUT fails during an election, also of a new key |
| A late request takes an older position as its start | It also stores that position, so a stalled commit with a later one undoes it. One catalog outage delays both requests. This is what runs below feature level 3 |
| The leader answers "the position 2 s ago" | Exact to one round trip, but the history is lost with the leader, which is when it is needed |
| **Check at the older position, store the current one** | A delayed write succeeds unless its own key has changed. One variant in the log, and a history of positions in the client |

`TCP_INFO` gives the age of the last segment in the socket. It was not used, because the end of a body that is larger than
the socket's buffer waits in the proxy, and arrives fresh after the pause. A heartbeat detects the pause instead, and a
connection's bytes are dated at its start until the gateway has waited [long enough](bugs/bug-612-gap-after-pause.md) on the empty socket.

Through HAProxy 2.6 in HTTP mode, 12 of 12 kinds of mutation undid the newer write before, and none does now. The cost
was at first a 503 for a write that overlaps another of its key and takes over 100 ms from its last byte. Without retries, over
6 s each (loopback, tmpfs, a development build, a busy machine):

| Writers | Size | Keys | 503 |
|---|---|---|---|
| 1, alternating between two gateways | 1 kB | 1 | 0 of 336 |
| 16 | 1 kB | 1 | 0 of 872 |
| 8 | 300 kB | 4 | 0 of 634 |
| 8 | 8 MiB | 1 | 17 of 97 |

That cost was too high. On a busy machine the history workload got this 503 in five of six runs of a healthy cluster: any
write that spent 100 ms on its disks and met another was refused. Most of those cases are not in doubt. If a query began
after the last byte was read and returned within the tolerance, every write beyond its position was acknowledged after
that byte, so the delayed write may be ordered before it and succeed. The history now records when each query began. The
503 remains for a gateway or a catalog that stalls during those 100 ms. Using such a position in place of a late *start*
was wrong: a tagging request that was repeated after its version had been replaced then tagged the newer version.

The simulation then failed 4 of 370 seeds, and there were two exceptions. An idle catalog stays at one index, so a write that was abandoned
seconds ago can have the same position as a new one. If it commits first, as when a partition heals, the new write was ordered
before it, and acknowledged without effect. A write now lets itself be overtaken only at an index that the catalog is known to
have reached within 100 ms of its last byte. That alone refused one of two simultaneous slow writes of a key on an idle catalog, so
a write that is still running 25 ms after its last byte, and has seen no commit, renews its lease to advance the index. That renewal
alone would not suffice: it fails in the outages that cause the case.

We took that for the only cause, but one of the failing seeds failed again. A backdated write stores its current position, so it also
overtook newer writes that were in progress, which were then acknowledged without effect. It now counts as conditional, so that
such a write is refused. A part can still be overtaken in this way; its completion then fails on the part's ETag.

The tests that allow no failed request use a few hot keys, and met that 503 about once per run of the whole suite on a
starved machine. They predate the rule that a write in doubt is refused, so they now accept it, and nothing else, for at most
1 write in 100. The history checker still proves that a refused write never appears.

A copy's last byte is that of its header. So a copy no longer supersedes a write that commits while it runs: that test
described the fault.

Not covered: a delay in the proxy or the network alone, and a backlog that drains slowly without a gap of 0.5 s.
Both look like a slow client.

## The resulting rules, as of 0.9.0

### Runs, probes and retries

A segment's group is random, but consecutive segments of up to 2 MiB share one, up to 16 MiB or 64 segments, so that a hard disk
reads a study with few seeks. Such a run is at most a quarter of the median group, a 128th of any writable node's free space, and a 32nd of the
small segments that the gateway has written since its start. A small or nearly full cluster therefore fills evenly.

| Event | Response |
|---|---|
| One owner is slow or paused | The write proceeds at the pace of the fifth. The sixth transfer gets 10 s more, or ends at once if its backlog exceeds the write's memory; after that the node restores the projection itself. |
| A node is known to be down or full | Groups with six healthy owners are preferred, then groups with five. |
| No group has five usable owners | The excluded owners of the best group are probed until they are silent for 1.5 s, or for 15 s on a full link. The write is refused if two probes fail. The catalog's hints alone never refuse a write. |
| The quorum depends on a silent owner, as during another operator's outage | After 0.2 s without progress the owner is probed. If it stays silent for 0.4 s and another group has five healthy owners, the segment is stored there, as are up to eight earlier ones that only this owner could confirm. |
| A segment loses two owners | It is encoded again under a new ID and key stripe in another group, up to four times in a row without progress. If a node denied it, the gateway first waits for the current map. If memory was too short to keep its plaintext, it is first finished on the other four and read back. |
| Owners change or the lease closes before the commit | The affected segments are read back and stored again under new IDs. A gateway that was cut off from the catalog for longer than `grace_period` answers 503. |
| An acknowledgement is over 20 ms old at the commit | The node is asked again. If it no longer has the projection or does not answer, and fewer than five remain, the segment is stored again. |
| The `Requester` has disconnected | Nothing is committed. |
| The commit's outcome is unknown | It is repeated under the same request ID for about 20 s, then reported as unknown. |

Deletions, tag changes and the creation or abortion of an upload first probe until five operators
answer. Completing an upload confirms five projections of each part's segments, on owners or previous owners,
at its start and again before each commit.

Segment IDs come from an upload lease. The client renews it every 10 s, replaces it after 5 minutes (an hour if unused)
or 20,000 requests, and closes it when its last write ends. With each renewal it reports the segments that no write will commit,
which nodes then free.

## Not done

Over a 20 ms round trip a 60 MB write took 350 to 450 ms. The likely limit is the node's 1 MiB receive
window, which does not adapt as the read window does: 15 MB per node is 15 round trips.
