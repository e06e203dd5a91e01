# Write order and dates in the catalog

Up to feature level 6 a gateway estimated a write's position from polled commit indexes, dated it by its own clock, and the catalog corrected
both. Five releases added cases to those corrections, and eight writers of one key still got 503 without a fault.
From level 7 the leader assigns the order and the date. [The gateway's side](write-order-gateway.md) has its own entry.

## Options

| Option | Result |
|---|---|
| A deadline and a check of the connection alone | A proxy hides the disconnect |
| `100 Continue` as proof of a live client | A buffering proxy sends it itself |
| Success without effect for an overtaken write, as before | Wrong beside conditions, tags and completions (bugs 8, 22 and 500) |
| Tickets and fences without a queue | Safe, but every pair of writes that commits out of ticket order has a refusal |
| Tickets, fences and a queue in the leader's memory | Chosen |
| Dates from the catalog's time | It lags by every outage |
| Strictly increasing seconds, or a wait at the commit | Future dates, or one write per key and second |
| Dates from the median of the voters' clocks | Chosen |

## Results

Development builds (opt-level 1) of one commit with tickets off and on, in three alternating runs. The cluster had two gateways and its
data in tmpfs. Other work kept the 32-core machine at a load of 150 to 210, so only the comparison is meaningful.
The clients were closed-loop, on keep-alive connections, without retries.

| Measurement | Estimates | Tickets |
|---|---|---|
| 1,000 sequential 4 KiB PUTs, median | 8.3, 8.9, 11.2 ms | 6.6, 7.7, 10.0 ms |
| The same, 99th percentile | 18.9, 20.0, 20.7 ms | 15.6, 16.7, 18.9 ms |
| Eight writers of one 4 KiB key, PUTs a second | 297, 221, 172 | 424, 416, 359 |
| The same, 503s in 1,200 | 0, 0, 0 | 0, 0, 0 |
| Eight writers of one 8 MiB key, 503s in 96 | 9, 11, 20 | 1, 2, 2 |

A ticket replaces a linearizable query and needs no quorum round, which probably explains the lower latency.
An earlier run, beside three clusters under fault tests, had 32 refusals in 96 with tickets and 17 with release 0.6.0.

The queue cannot prevent these refusals. Each refused PUT of the three runs took at least 250 ms, which fits a ticket that followed the
request's arrival by over 200 ms: its fence then precedes the tickets of concurrent writes. That happens whenever a gateway reads
its socket late, so slow nodes can cause it as a busy CPU does. Rows could store an upper bound of their request's arrival instead of its ticket,
so that equally delayed writers do not conflict. That was not built: salvage ranks versions by fences, which would no longer ascend.

### On an idle machine

Release builds in three alternating runs, on 32 idle vCPUs of an AMD EPYC (Zen 3), with `dev up --gateways 2`. The disk is ext4 on a virtual
device. The independent S3 client of [the rebuild measurements](performance.md) ran in its closed-loop mode, without retries: 3 s per row with distinct
keys, and intervals of 6 s with one key until 400 PUTs were sent. No request failed.

| Measurement | Storage | 0.6.0 | `23ec3f8` |
|---|---|---|---|
| One writer, 4 KiB, median in ms | Disk | 6.31, 6.96, 6.31 | 5.30, 5.29, 6.18 |
| | tmpfs | 3.83, 4.03, 4.15 | 3.46, 3.84, 4.15 |
| One writer, 0.3 MB, median in ms | Disk | 7.14, 7.92, 6.59 | 6.55, 6.64, 5.81 |
| | tmpfs | 4.68, 5.32, 5.17 | 4.74, 5.32, 5.19 |
| 32 writers, 4 KiB, PUTs a second | Disk | 1,830, 1,722, 1,860 | 1,949, 2,094, 1,971 |
| | tmpfs | 4,734, 3,663, 3,605 | 4,933, 4,408, 4,360 |
| 32 writers, 0.3 MB, PUTs a second | Disk | 1,081, 920, 995 | 1,015, 1,015, 993 |
| | tmpfs | 3,391, 2,595, 2,593 | 3,385, 2,911, 3,093 |
| Eight writers of one 8 MB key, 503s | Disk | 0 of 506, 461, 468 | 0 of 592, 586, 578 |
| | tmpfs | 0 of 774, 731, 697 | 0 of 1,117, 1,108, 1,130 |
| The same, PUTs a second in the first 6 s | Disk | 52, 51, 52 | 98, 95, 95 |
| | tmpfs | 128, 121, 115 | 185, 184, 188 |

Only 0.6.0 needed a second interval on the disk, in which it fell to 27, 22 and 24 PUTs a second. It had no refusal either, so these runs show
a higher rate on one key, and not that tickets remove refusals.

A second series on the same kind of machine had only the eight writers, on the disk: 20 s on all CPUs, then 12 s on a new cluster that
shared two vCPUs with the client (`taskset -c 0,1`).

| Eight writers of one 8 MB key | CPUs | 0.6.0 | `f71d7fc` |
|---|---|---|---|
| 503s | 32 | 0 of 734, 901, 665 | 0 of 1,309, 1,194, 1,371 |
| | 2 | 92 of 342, 103 of 328, 116 of 348 | 29 of 425, 26 of 409, 21 of 470 |
| Successful PUTs a second | 32 | 36, 44, 33 | 65, 60, 69 |
| | 2 | 21, 19, 19 | 33, 32, 37 |
| Their median, ms | 32 | 136, 166, 181 | 80, 91, 82 |
| | 2 | 236, 249, 231 | 217, 223, 197 |
| Their 99th percentile, ms | 32 | 524, 554, 558 | 398, 300, 309 |
| | 2 | 689, 726, 691 | 400, 404, 357 |

With saturated CPUs, tickets reduce the refusals from 31% to 6%, and miss the goal of none. The median PUT then takes about the fence's 200 ms,
which fits the late tickets described above; the refused requests were not traced. The remedy changes what rows store and how salvage
ranks versions, and remains unbuilt.

### Delayed writes that follow each other

**Tried in 6132176a and removed, because it [lost writes](bugs/bug-1492-send-times-undid-an-upload.md).**

The remedy above changes rows and salvage. The leader can instead raise the fence before it is sealed (`send_history.rs`). It remembers for each key when the requests of its
tickets were sent. If all were sent before a write's fence, that write takes its ticket as its fence. No row changes, fences still ascend, and an old peer only loses the gain.

| Option | Why not |
|---|---|
| A row stores its own request's send time | A delayed write could then replace one that had replaced a newer write. The time must be the greatest of all earlier tickets |
| Take the ticket when the stall starts | A stalled upload would hold its key for 30 s, and running writes would wait for queued ones |
| A write counts as sent at its header | A slow upload that ends after a stalled write's arrival would lose its protection |
| It counts as sent at the gateway's last wait for its bytes | Built first: 12 to 29 refusals. A socket is also empty for a moment after each large read of a blocked sender |
| **At its header, plus the waits that its client caused** | Built. But an upload that only its gateway slows then counts as sent at its header |

48 PUTs of 16 MiB to one key, with the gateway on one CPU, development builds, and a load average of 100: 46, 42 and 43 were refused before, and 37, 0, 0 and 0 after.
In a traced run without a refusal the send times spanned 120 ms. The run with refusals was not traced. They are expected whenever a write overtakes one whose stall began 200 ms before its own
sending, because the guarantee requires them. So the test of this load is still expected to fail at times.

The send time is an upper bound whichever of the two clocks is slower, under the same assumption as the fence: the sign of their drift does not change between two tickets.
**Safety now depends on a ticket's scope** covering the keys of its mutation, which had only ordered the queue.

## Decisions

- **No stream or task per ticket on the leader.** A ticket bound to its stream would be released when its gateway dies, but every small PUT would hold
  a stream open. It is one short request instead, and the mutation closes it. A dead gateway delays its keys for 5 s.
- **A ticket closes when its mutation is enqueued, not at its commit.** So one log entry can hold many writes of a key. That needed
  ordered appends: the proposer had spawned a task per entry, and two tasks could reach Raft in either order.
- **A waiting mutation watches only its nearest predecessor,** so a release wakes one waiter of a key.
- **The leader answers `QueueTimeout` after 2 s.** With renewals a wait can last 30 s, and the client would report an unknown outcome after 10 s
  for a mutation that was never logged.
- **Tickets reuse the fields of order indexes.** A time in microseconds exceeds every index, so the upgrade stores one number and rewrites no row.
  The cost: an overwrite whose fence precedes `upgrade finalize` gets 503.
- **A new leader counts the election.** The catalog's time had stopped between leaders. A request that waited 2 s for a new leader then had a fence
  before a write that was acknowledged 1 s before it arrived. The time since the last applied command is not enough, because the new leader may
  be the one that commits it. Each replica keeps the least delayed command of the branch, less 0.1% for drift.
- **Every replica samples the voters' clocks.** A leader that started sampling at its election would wait for the dead host's timeout, or date writes by
  its own clock. With missing readings, the date is the latest time that a majority has reached: the median of three readings can be one of two fast clocks.
- **A reply's round trip is no clock offset.** A reading is the value nearest to the replica's own clock that explains the reply, so synchronized hosts
  get exactly their wall clock.
- **A mutation's date caps those of reads until Raft resolves its entry,** also after the 5 s in which its gateway is told that the outcome is unknown.

## Wrong guesses

- A lead of over a day was first ignored at each read, and kept. At half speed it shrinks below a day, and the clock would then have jumped forward
  by a day. It is now discarded when the median changes.
- A mutation's start was to be the oldest map version of its segments. That brought back bug 74, so it is the ticket's position.
- Renewal was expected to save the test that pauses a gateway for over 5 s. A paused gateway renews nothing; renewal only helps slow writes and copies.

## The resulting rules, as of 0.9.0

### Order, dates and versions

The leader assigns each mutation's order (I11). After a request's last byte, or a copy's header, the gateway gets a
**ticket**: the leader's branch and a unique catalog time in microseconds. That takes no log entry and no quorum.
The mutation carries the ticket and a **fence**:

    fence = ticket - max(0, age - 200 ms)

The age runs from the request's arrival to the ticket's receipt, on the gateway's monotonic clock. Every version, part, tag set,
upload, setting, bucket and delete marker stores the ticket of the mutation that wrote it.

| Case, in order of evaluation | Outcome |
|---|---|
| The mutation is of another catalog incarnation | `WrongIncarnation` |
| The lease is not open | `LeaseClosed` |
| The request ID has an outcome | That outcome, a refusal included |
| It has no ticket, or one of another branch | `StaleTicket`. The gateway gets another ticket, for the same arrival |
| The bucket is absent | `NoSuchBucket` |
| The bucket's predecessor of the same name was deleted at or after the fence | `Conflict` |
| The precondition does not hold at present | `PreconditionFailed` |
| It would discard something that its client signed later | `SignedTooEarly` |
| It would discard something whose ticket is at or after the fence | `Conflict` |
| Otherwise | Takes effect |

So an abandoned request cannot undo a write that was sent over 200 ms after its arrival, and no mutation succeeds without effect.
Rows from before feature level 7 count as written at `upgrade finalize`. Logs of earlier levels replay under their own rules,
which are in `apply/rules.rs` and `apply/index_order.rs`.

A delete marker is kept until every lease that was open at the deletion has closed, and for at least
`tombstone_retention`. On a key with no object and no marker, a fence as old as a trimmed marker's ticket
gets `Conflict`. A repeated `CreateBucket` and the removal of a setting leave markers too. `DeleteObjects` deletes all its keys or none.

A repeated `CompleteUpload` with the same upload and parts succeeds without effect while its object
is current, and gets `NoSuchUpload` afterwards.

Each segment of a commit needs acknowledgements from five current owners with their registered disk
incarnations (I10). One does not count if its node is revoked, or was released from the group after the mutation's **start**,
the commit index that came with its ticket. An unreleased previous owner can acknowledge a part's segment in `CompleteUpload`.

#### Ticket queue

Concurrent writers of one key would refuse each other if they committed out of ticket order. So a ticket names what its mutation
can discard, and the leader logs a mutation only after each lower ticket that covers it has closed.

| A ticket for | Delays |
|---|---|
| Keys | Writes, deletions, completions and tag changes of those keys |
| A part | That part |
| An upload | Its parts, its completion and its abort |
| A setting | That setting |
| A bucket | Its creation and deletion, and its settings, new uploads and parts |

A ticket closes when its mutation is logged, when its gateway releases it, or 5 s after its last renewal. A gateway can renew it up to an age of 30 s.
A mutation that rests on a lookup keeps its ticket after a refusal, and repeats the lookup at the head of the queue.
One that has waited for 2 s gets `QueueTimeout`, keeps its position, and is sent again unless it delays other requests.

The queue is in the leader's memory, and safety does not depend on it: a mutation with a closed ticket is decided by its fence.
A hospital's open tickets cover at most 131,072 keys. Further tickets delay nothing.

#### Dates

The **date clock** is the median of the voters' wall clocks, which every replica samples once a second. Two wrong clocks of five have no effect.
It never steps back: while ahead of the median it runs at half speed, and only a lead of over a day is discarded.

- A manifest seals the date that came with its ticket. The leader dates the mutation again when it logs it.
- A version's `Last-Modified` is the latest of those two and the date of the key's last version, unless that is over a day ahead.
  The row stores it as an unsigned offset from the sealed date, so a catalog can postdate a version but cannot backdate it.
- The reply to a read has the date clock from before the read, or the date of the oldest mutation that may still commit. So no version
  that the read missed has an earlier date. A follower uses a date that it got from the leader within 3 s.
- A version in the same second as the key's last one has a **shared date**. It also has a **weak date** if its sealed date precedes
  that version's date, if that date is weak, or if a branch has started since.

#### Signed dates

A request can wait where no gateway observes it, as in a proxy's queue. The dates that one client signs still order its own requests.
A client is a 32-bit hash of its access key, its address and the first word of its `User-Agent`.

- `SignedTooEarly` refuses a mutation if a stored date of its client is after its own date plus its transfer time plus 0.5 s,
  rounded up to a second. A stored date after the mutation's `max_unix_s` is from a clock that has been corrected, and is ignored.
- An object, a part or a delete marker stores the latest date of the last client that changed it or its tags. Another client's change
  moves that date to a marker, unless it is over 30 minutes older. A bucket that is created again inherits the markers of the deleted one.
  If either is sealed, those match no key. The new one then refuses what a client signed before its last change of any key of the old one.
- A replacement that keeps the tags is compared with the client's date from before its latest consecutive changes of the tags.
- An upload stores the date of its creation. Markers store each client's latest date for a bucket's name and for a setting,
  whose change also dates its bucket.

#### Versions

A version's **name** is its S3 version ID: null, or the ticket of its write and the random ID that its manifest seals.
Its **position** orders it among those of its key, and is the ticket of its write or of its last promotion by `object restore`.

| Mutation | Must follow, by fence and by signed date |
|---|---|
| A write, a delete marker, a promotion | The key's last change |
| A change of a lock or of a noncurrent version's tags; a removal | The version's position, and its last such change. Also the key's last change, if it selects the null or the latest version, or removes the latest |
| A change of the bucket's versioning or default retention; the bucket's deletion | The last such change |

### Stalls of the gateway

The gateway supplies the connection's state and the arrival through `run_for_requester`; without it the fence is the ticket.
The arrival is the kernel's time of the last byte. After a stall the rest of a request may have waited in a proxy, so the arrival stays at the stall's start until the response:

| Stall | Condition |
|---|---|
| Unread bytes | The newest is over 200 ms old. |
| A pause of the process for over 200 ms, or no read of the socket for over 500 ms | A third of the receive buffer is full, so the sender may have been blocked. An upload's buffer has at least 1 MiB. |
| A pause of over 1 s, as of a VM | Bytes arrive within 200 ms of its end. |

A successful write, object read or listing has the catalog's date as its `Date`. An error has the gateway's, against which signatures are checked.

## Independent check

A second model compared the changed tests with those of 0.6.0, and checked the argument of each limit of P2. It repeated the runs against MinIO (2025-01-20, one process),
with the results that P2 states.

- The tests that now assert a 503 or a shared date state limits. The others are as strict as before, except that a write whose gateway stops for over 5 s is now refused.
  The test of eight writers also passes on 0.6.0, so `mutations_that_arrive_in_reverse_ticket_order_all_succeed` is the one that needs the queue.
- Whole seconds in listings are a choice: with milliseconds, `aws s3 sync` would see an overwrite in the second of its copy, but [two other uses would regress](listing-dates.md).
- Two nodes were paused during an abandoned PUT behind a proxy. It undid a later deletion after pauses of 0.25 and 0.35 s, and not after 0.45 s or more.
  On 0.6.0 it also did after 0.45 s.
- Recorded histories of PUTs, copies and conditional writes were linearizable, with ascending dates, under elections, drains, and a paused or killed gateway.

600 small PUTs of one key behind a copy of 400 MiB showed two bugs:

| Symptom | Cause | Fix |
|---|---|---|
| One PUT in 600 got 500 | `QueueTimeout` counted as an unknown outcome while a hedge to a follower was in flight, and a second one ended the request | The mutation is sent again, and its undecided attempts stay counted |
| A PUT of another key waited 7 s, or got `SlowDown` after 10 s | The waiting PUTs filled their access key's queue until the copy ended | After `QueueTimeout`, a write that delays others of its access key gets `SlowDown`. Removing its weight instead would let thousands of waiting writes use up the hospital's request memory in the catalog |
