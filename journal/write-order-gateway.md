# Tickets in the gateway

In 0.6.0 a gateway estimated each write's position from a history of catalog queries, and dated it by its own clock.
Sequential writes through two gateways were refused when the leader paused for 0.2 s, and concurrent writers of one key were refused without a fault.
[The catalog's side](write-order.md) replaces the estimates with tickets. These are the gateway's decisions.

## The arrival

The plan was to use only the kernel's time of the newest unread byte (`tcpi_last_data_recv`), and to treat an age over 200 ms as a stall.
That time is not reliable when it matters. A sender that the window blocks sends its first window probe with data, which renews it.
A loopback sender of 40 MiB, against a receiver that stops reading, on Linux 7.3:

| Size of the sender's writes | Reported age after 170, 340, 510 and 680 ms |
|---|---|
| 16 KiB | 168, 80, 248, 420 |
| 64 KiB | 172, 84, 252, 420 |
| 1 MiB | 172, 340, 512, 680 |

So a stall of up to 450 ms would go unnoticed, and a longer one would be dated 250 ms late.

| Option | Result |
|---|---|
| The kernel's time alone | An abandoned 12 MiB PUT could undo a write that was sent 300 ms later |
| Every pause and read gap over 200 ms is a stall | It refuses a slow, steady upload for a write of its key a minute later (`early_pause_refuses_upload`) |
| Those stalls count only if the sender may have been blocked | Chosen |

Blocked senders had filled 67 to 100% of the receive buffer in 12 runs, so the threshold is a third. The default buffer of 128 KiB fills within 0.3 s at 400 kB/s,
and the kernel grows it only for fast senders, so the gateway grows it to 1 MiB after a connection's first 128 KiB.
A stall then lasts until the response. The earlier rule ended it after a pause of the sender, which an outage between proxy and gateway imitates.

A read gap first counted from 200 ms, like a pause. That was a mistake under CPU contention, because upload threads have a low priority.
Refusals of 96 PUTs, by eight writers of one 8 MiB key through two gateways, on 32 shared cores with a load average of 110 to 215 (0.7.0 as a debug build):

| Read gap | Refusals | 0.6.0, alternately |
|---|---|---|
| 200 ms | 8, 7, 9 | 1, 1, 4 |
| 500 ms, as in 0.6.0 | 0, 0, 2 | 4, 0, 11 |
| 500 ms, with the cluster at nice -10 | 0, 0 | 3, 0 |

The other load varied between the runs, so the table shows only that 500 ms is no worse than 0.6.0.

### Large overwrites on a saturated gateway

One run per release suggested a regression: 3 successful PUTs against 39 on 0.6.0, with 48 writers of one 16 MiB key beside copies to it.
Three alternating runs did not confirm it. Each had boto3 without retries for 6 s, one gateway and data in tmpfs, on 32 shared cores
with a load average that rose from 70 to 183. `d71d074b` was a development build (opt-level 1), and 0.6.0 a release build. The table counts successes.

| Cluster's CPUs | Copying clients | PUTs, 0.6.0 | PUTs, `d71d074b` | Copies, 0.6.0 | Copies, `d71d074b` |
|---|---|---|---|---|---|
| 32 | 0 | 68, 29, 6 | 74, 202, 49 | | |
| 32 | 4 | 37, 31, 25 | 126, 117, 29 | 0, 0, 0 | 24, 22, 16 |
| 4 | 0 | 5, 2, 3 | 5, 11, 3 | | |
| 4 | 4 | 4, 2, 2 | 4, 24, 3 | 0, 0, 0 | 9, 12, 8 |

Single runs vary by over ten times. Of two earlier pairs on 32 CPUs without copies, one without `Expect: 100-continue` favoured 0.6.0 (115 against 75).
Both releases refuse most PUTs once the gateway is saturated, for one reason: a body that waits unread counts as a stall, which fixes its
request's arrival, and any write of the key after that time refuses it. A build that logged each request's first stall showed, in 5 s without copies:

| Writers | Cluster's CPUs | Keys | Successes | Refusals | Stalls at the body's start | Stalls later in the body |
|---|---|---|---|---|---|---|
| 48 | 32 | One | 174 | 70 | 22 | 55 |
| 24 | 32 | One | 355 | 13 | 0 | 14 |
| 48 | 4 | One | 7 | 70 | 38 | 35 |
| 24 | 4 | One | 51 | 78 | 1 | 83 |
| 48 | 4 | Distinct | 226 | 0 | 18 | 91 |

- The admission queue runs 32 such transfers, so only 48 writers wait at the start. The later stalls are mostly unread bytes over 200 ms old.
- A copy has no body, so it does not stall and now commits, which refuses the stalled PUTs of its key. With 24 writers on 4 CPUs, four copying clients
  lowered the successful PUTs from 51 to 18. That may explain the first observation.
- A deadlock between tickets and admission was a wrong guess. A copy does hold its ticket in the admission queue, but a PUT releases its weight
  before it waits for lower tickets.

Nothing was changed. The rest of an unread body may be waiting in a proxy whose client has left, so a later arrival would break P2's bound of 0.2 s.
Admitting fewer transfers would move the stall to the start of the body, and was not tried.

## The ticket

- It is requested when the body has ended, before the last chunk is encoded and hashed. A task of its own receives it, so neither delays the fence.
- The fence assumes that the ticket was issued at its receipt. If the gateway stalls while the reply waits in its socket, the fence precedes the request's
  arrival, and a sequential write is refused. After a slow reply the gateway therefore reads the leader's time again, and uses the later of two lower bounds.
- It is renewed while its write runs, for up to 30 s. Without renewal, a copy of over 5 s is refused whenever its key is written meanwhile. Without a bound,
  the later write would time out. Renewal cannot help a paused gateway, which sends nothing: its write gets 503 if a later one has waited 5 s and committed.
  0.6.0 acknowledged such a write without effect.
- It stays open after a refusal only if a retry is likely: after a lookup, a map change or a closed lease. Otherwise each write of a busy key would wait for the previous commit.
- A commit's start, against which the catalog discounts released owners, is the ticket's position. The map version of the first segment was tried first, and brought back
  [bug 74](bugs/bug-074-regained-group.md). The later position is safe because old acknowledgements are confirmed after the ticket.

## The recovery record

The record was to hold the ticket. But a stalled write gets its ticket after the newer write that it must not undo, and stores its last segment before the
catalog refuses it, so salvage would rank it first. The record holds the fence. Each commit's fence exceeds its predecessor's ticket, and so that one's fence.

## The client's address

A port in `X-Forwarded-For` made each connection another signer, which disabled the check of signed dates. The later entries vary with the route, so only the first counts,
without its port, brackets or zone. `unknown` and obfuscated identifiers fall back to the connection's address, which can cause a refusal but hides no delayed request.
