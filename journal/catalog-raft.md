# The catalog's Raft layer

All figures are from a 32-core VM with data on tmpfs, while other builds kept the load average
between 60 and 180. They are noisy, and latencies are upper bounds. The benchmark is
`crates/catalog/benches/replication.rs`: five processes with four threads each, open-loop arrivals,
3 s per rate. A put is a `GetPosition` query followed by a `PutObject` command.

## Design choices that were not measured against an alternative

- **Log in append-only files, not in redb.** An append is one write and one `fdatasync`, a purge
  unlinks files, and the archive uses the same code.
- **A checkpoint stands in for openraft's snapshot.** openraft purges only behind a "snapshot" and
  keeps only its metadata, so building one flushes the state machine and copies nothing. The
  snapshot for a follower is a read transaction opened when it is needed.
- **A received snapshot is spooled to a file.** Importing from the stream would save the space, but
  openraft stops on a failed installation, and a broken connection must not stop a replica.
- **Own election timer.** openraft waits for the lease plus an election timeout, knows nothing of
  the restart rule, and would start the next election while a slow disk is still storing the vote.
- **Appends are not pipelined.** One request per follower is in flight. Between distant sites a
  commit can wait one extra round trip.

## Read index

The first version (commit 350484a) called openraft's `ReadIndex` once per batch of queries. That
sends four heartbeats through both Raft cores, and every query then moved to a blocking thread.
Three changes landed together in 165fb52, and I did not measure each by itself: the leader asks two
voters, who answer from their stored vote; point queries stay on their thread while they average
under 200 us; a follower applies at most every 10 ms unless a read waits. Only the first two affect
lookups.

| Lookups offered | Before (one run, load 164): CPU per request, p50 | After (three runs, load 70 to 160) |
|---|---|---|
| 7,000/s | 408 us, 1.24 ms | 210 to 251 us, 0.79 to 0.93 ms |
| 20,000/s | 180 us, 2.45 ms | 83 to 109 us, 1.18 to 1.46 ms |
| 50,000/s | served 15,500/s | served 36,400 to 47,300/s |

CPU is the sum over five replicas. For puts at 5,000/s I could see no gain: 472 and 967 us before,
676 to 1,013 us after. A busier machine makes larger batches, which hides the difference.

## Overload

At 20,000 puts/s, three of the first five runs ended in requests that timed out after 10 s (for the
first of them I saw only that it panicked). The client polled the followers up to 40 times a second
for every command that was slower than its hedge delay. It now waits a quarter of the request's age
when the follower names a leader that already has the attempt. Six further runs all completed, with
failover unchanged.

## Batching and threads

| Entries in flight, threads | 5,000 puts/s: CPU per put, p50 | 10,000 puts/s |
|---|---|---|
| 2, 4 (chosen) | 1,013 us, 3.5 ms; 859 us, 4.5 ms | 574 us, 6.2 ms; 453 us, 11.8 ms |
| 1, 4 | 774 us, 3.8 ms; 667 us, 6.5 ms | 422 us, 12.1 ms; 356 us, 34.6 ms |
| 1, 2 | 859 us, 3.0 ms | 434 us, 7.6 ms |
| 2, 1 | 462 us, 8.8 ms | 297 us, 24.2 ms |

One entry in flight saves a quarter of the CPU and costs latency, so two stay. In a profile at 5,000
puts/s, 38% of the samples were in the kernel, mostly thread switches, and 19% in libc, mostly
`malloc` and `memmove`. The sub-millisecond goal for a commit is missed: a put takes 2.2 to 2.5 ms
at 200/s. The next things to try are a single thread for the Raft tasks, another allocator, and
sending the commit index only with the next append.

## Failover and slow environments

A lookup succeeded 474 to 582 ms after the leader received SIGSTOP or SIGKILL, in 40 trials.

On a `dev up` cluster (debug build) under S3 puts and gets without client retries, no request failed
in any of these, and every acknowledged object was read back after the faults in the first group:

| Fault | Slowest put plus get |
|---|---|
| Leader killed, paused for 5 s, rolled back, wiped, or stopped by a file size limit | 0.55 to 0.64 s |
| Leader given SIGTERM | 0.08 s |
| Leader wiped and a follower rolled back | 0.61 s |
| All killed; all killed with one left dead and one rolled back | 0.39 s; 0.34 s |
| 20 ms round trips between replicas (a proxy): steady, leader killed | 0.14 s, 0.76 s |
| The same with 250 ms added to every sync: steady, leader killed, all killed | 1.2 s, 4.7 s, 10.0 s |

Neither of the last two had an election during 8 s of steady load.

With 996 simulated nodes that each report, list their groups and watch the map once per second, the
leader used 0.41 to 0.43 cores and each follower 0.11 to 0.15.

## A leader that clients cannot use

A leader whose certificate had expired, or whose clock was three days behind, refused every new connection. Its
connections to the followers were older, so it kept its quorum and every write got 503.

A handover does not work there: the request needs a new stream, and after an expiry that needs a new connection. So the
replica stops sending Raft requests, which costs one election timeout and also keeps it from being elected again.
Checking its own certificate would not find a slow clock if that certificate is months old and a gateway's is new, so it
compares clocks, and yields only to a majority that agrees. With two replicas down, a wrong clock is not detected.

## The resulting rules, as of 0.9.0

### Delays, elections and handovers

Every change of the map or the hints wakes every node, so these delays grow with the number of nodes:

| Delay | With 1,000 nodes |
|---|---|
| Between one operator's batches of up to 32 registrations | 200 ms |
| Between the hints that a node receives. Gateways receive them at once | 500 ms |
| Before a node hedges a request; a map stream | 800 ms; 200 ms (200 and 50 ms up to 250 nodes) |
| Between a node's attempts, at most | 1.2 s (300 ms) |

A read index uses no clock. The leader takes its commit index, and a quorum confirms that it has
granted no later vote. One round serves all the queries that were waiting. It asks the two voters
that answered first last time, and the others if those are late.

A follower starts a pre-vote after 1 to 1.25 times `election_timeout` without a heartbeat.
Heartbeats wait for no disk. The timeout of an election in progress grows with the measured time to
store a vote, on this replica or the slowest that a quorum needs, and doubles after each failure.

A checkpoint delays the commands behind it, by seconds on a slow disk. A leader that has applied no
committed entry for twice `election_timeout` logs a warning and hands over to the most up-to-date
voter. After two handovers each doubles that time, up to eightfold, until five minutes pass without one.

A replica whose certificate has expired, or whose clock is more than an hour from the time of most voters that answer,
cannot accept clients. It logs the cause and is not ready. It stands for election only after four election timeouts without
a leader, and then leads only until a quorum has its log.

| A leader that | Does |
|---|---|
| Has had no quorum for four election timeouts, or 60 before its first commit | Sends nothing for four, so that its remaining followers can vote, and restarts its timers of silent nodes |
| Receives none of its followers' 10 kB pings for 3 s | Hands over |
| Has not answered a gateway for 10 s, even through a tunnel, and the gateway reports that through a follower | Hands over. Within an hour it does so again only to a replica that has had no such report |
| Hears no node of two operators, and both report that through a follower | Hands over, within that same limit |
| Has committed nothing of its log for 5 s | Reports a problem in `coravel status`, which shows writes as refused |

A replica whose log write has taken 5 s is not ready, and answers no probe. The leader pings its
followers too, and one that receives heartbeats but no ping for 3 s is not ready. Nor is a follower that receives
heartbeats while six of its pings to the leader fail.

### Credit for removed rows

The state file reuses the pages of removed rows, but seldom shrinks. So new data has a credit of four times the bytes by which the rows
are below their peak, down to a floor above the second threshold. The floor leaves the greater of a quarter of the difference between the two, and an eighth
plus the estimate for a deletion of 1,000 keys: 32 MiB, or about the state's size if that is less. Deleting objects thus ends the refusal, unless the free space is
below that floor. The rows of their segments go only after the retention periods.
One of an object's two copies of its key stays for days. A sealed bucket's feed keeps another for `tombstone_retention`,
so deleting its objects frees little before then.

A new replica refuses a file system under 200 MiB, whose reserve cannot hold that estimate. Enlarge one that an earlier release accepted.

A command takes most of its space at the next checkpoint. So the commands of about the last two `checkpoint_interval`s
count with an upper estimate, and near a threshold a burst is refused while a lower rate passes. The retained log
is at most 1/16 of the file system, and a log file 1/64.

## A follower with a frozen disk

Heartbeats wait for no disk, so such a follower stayed ready, served an old map and reported a current archive. All three
now follow one flag: whether an entry that the leader declared committed has waited four election timeouts to be applied.
The index comes from the request itself, because openraft's metrics stop when its core blocks on the log. A bound on the
number of entries would miss one map change on an idle catalog.
