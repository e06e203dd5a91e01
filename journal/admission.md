# Admission

## The problem

A gateway admitted requests by memory: one FIFO budget, reserved at each request's peak. It kept starting work that
it could not finish, 44 slow uploads blocked all writes, and nodes counted a slow client's streams against its whole
hospital. An overloaded gateway also turned unready: requests that found the access keys stale took one lock in turn,
and the periodic refresh waited behind them.

## The options, modelled

A discrete-event model of one gateway, with a second tenant at 10% load:

| Policy | Goodput at 1.5; 5 times | Refusal, ms | The other tenant's errors at 5 times; with 5,000 slow downloads |
|---|---|---|---|
| Memory | 45%; 20% | 20,000 | 95%; 99% |
| Gradient limit, no fair queue | 99%; 99% | 0 | 78%; 100% |
| CoDel, fair queue | 98%; 100% | 250 | 0; 0 |
| **Queue age, fair queue** | 99%; 100% | 0 | 0; 0 |

By their descriptions, `tower`, `governor` and the adaptive limiters limit requests, and none queues bytes fairly.

## Where the product differs from the model

- **A weight per request, not a grant per stripe.** The reader keeps its own window and takes no queue lock per stripe.
  The cost: running transfers share the capacity, instead of finishing oldest first.
- **An old queue must also be long.** A client with a fixed number of threads has an old queue on any slow link, and
  refusing it gains nothing. So 32 large transfers run and 16 wait at any speed. That backlog, 2.9 GB of 60 MB objects,
  sets the recovery time: 2 s needs about 10 Gbit/s. We preferred it to refusing a default `aws s3 cp`.
- **A slow client is found by sampling** (`wait_sampler.rs`). Summing its waits would misjudge every client of an
  overloaded gateway, whose tasks are polled late, and so admit still more. That was reasoned, not measured.
- **A slow upload keeps no plaintext once its key's share is used.** Smaller segments would keep its retry, but the
  segment count is in every recovery record from the start.
- **A queue delay dates a write at its start** (I11), like a stall of the process.

## Measured

`tests/s3/measure_admission.py`: real processes, tmpfs, loopback, open loop, a client timeout of 20 s, every byte
checked. **The 32 cores had a load average of 60 to 200**, and the cluster ran with a raised scheduling weight. Capacity
is a closed-loop run before the overload, and varied by a factor of two, so goodput is rough; above 100% that run was
disturbed. Each figure is one run. "Old" is 82b8094, so it also has the old reader and transport. Recovery is observed
for 6 s. No readiness probe failed in any run, old or new, so these runs do not show the lock's gain.

| Limit, request, load | Goodput, old | New | Refusal p99, ms: old | New | Recovery, s: old | New |
|---|---|---|---|---|---|---|
| One core, 60 MB GET, 1.5 | 80% | 67%, 121% | none | 148, 419 | 1.6 | 5.8, 1.1 |
| The same, 5 | 5% | 102%, 53%, 199% | timeouts | 186, 230, 177 | over 6 | 1.4, 4.4, 1.2 |
| One core, 0.3 MB GET, 1.5 | 33% | 119% | 5,837 | 62 | over 6 | 0 |
| The same, 5 | 41% | 124% | 4,852 | 5,662 | 5.4 | 3.2 |
| One core, 4 KiB GET, 1.5; 5 | | 74%; 54% | | 57; 19,836 | | 0; over 6 |
| One core, 0.3 MB; 16 MB PUT, 3 | | 76%; 77% | | 106; 208 | | 0.6; 5.1 |
| 1 Gbit/s, 0.3 MB GET, 1.5; 5 | 100%; 81% | 112%; 112% | 974; 5,480 | 42; 46 | 4.1; over 6 | 1.8; 1.9 |
| 4 Gbit/s, 60 MB GET, 3; 5 | 17%; not run | 96%; 133% | timeouts | 37; 43 | over 6 | 4.5; 5.8 |

Another key on the same gateway had no error in any of the new runs. With the old code and small objects it lost 8 to
80% of its requests. Its p99 under overload is still 0.1 to 1.6 s, and 4.6 s at 1 Gbit/s: admitted requests share the
runtime and the link without regard to their key.

| 500 uploads at 100 kB/s and 5,000 downloads at 50 kB/s | Old | New, two runs |
|---|---|---|
| Slow clients that run | 44 and 523 | all |
| Other keys' failed requests | 61% | 0 |
| Their p50, ms: 1 KiB GET; 1 KiB PUT; 60 MB GET (before: 4; 7; 57) | errors | 3, 4; 7, 7; 51, 67 |
| Their p99 (before: 14; 17; 87 to 107) | errors | 16, 106; 30, 272; 242, 475 |
| Another hospital: errors; p99 (before: 16) | 0; 16 | 0; 13, 19 |
| The gateway's peak memory, GB | 2.1 | 7.1, 7.4 |

The p99 misses the target of twice its value, and was not profiled. While the slow clients connect, 500 a second,
2,000 to 4,400 attempts fail and are retried.

32 closed-loop clients of one gateway, 60 MB GETs, alternating: nothing is refused or queued. 121, 84 and 79 a second
against 84, 89 and 84; p99 1,031, 1,364 and 1,172 ms against 823, 651 and 598. The reader changed too, and the cause of
the longer tail was not isolated.

## What failed, and what each correction gained

| First version | Correction | Before; after |
|---|---|---|
| A full link blocks client sockets too, so fast clients counted as slow and more were admitted | A fast client is not the limit while the gateway's link has a queue | 4 Gbit/s at 3 times: goodput 66% with timeouts; 96% with none (the reader changed in between) |
| Refusals were assumed free. One costs about 55 µs, a fifth of a small read | Pace them at 2,000 a second per thread | 4 KiB at 5 times: goodput 7%, the other key's p99 7.1 s; 59%, 0.5 s |
| 256 running requests on one core made refusals wait in the runtime's queue | 64 per thread | 0.3 MB at 1.5 times: refusal p99 600 ms; 62 |
| Every slow download borrowed 16 MiB, discarded it after 0.5 s, and so freed it for the next | Cancelled read-ahead stays charged | 435 of 5,000 running, other keys' p50 8 s; 4,925 and 4 ms (the first run had no raised weight) |

**Small requests at 5 times a CPU's capacity cannot have both 90% goodput and refusals within 100 ms.** Four refusals per
success cost as much as the success. Pacing chooses goodput and the other keys, and the excess then waits for its refusal.
About a fifth of that time is glibc's allocator, which is the next thing to try.

## On an idle machine

The same script on 32 idle vCPUs of a Zen 3; [docs/internals/admission.md](figures-0.9.md#admission) has the last run, whose
three overloads ran at once on separate cores. So the 17-fold p99 beside slow clients came mostly from the busy machine: in
two runs it went from 17 to 39 and from 8 to 8 ms for a small GET, from 27 to 27 and 15 to 13 for a small PUT, and from 87 to
207 and 71 to 203 for the slowest of 32 large GETs, which still misses the target.

The overload misses are real. From the lost goodput, a refusal costs 130 to 180 µs here with thousands of open connections,
where a 4 KiB read costs 200. The pacer's 2,000 refusals a second therefore take a third of the core, not a tenth.

| Change | 4 KiB at 1.5 times, goodput | 0.3 MB at 1.5; 5 times |
|---|---|---|
| None | 67% | 85%; 64% |
| Refuse before the canonical request is built and hashed (kept) | 80%, 69% | 94%; 50% |

Each figure is from another VM or build, so **no gain is shown**. A wrong guess was a wakeup of the audit thread per request:
it already batches. The core's profile is flat: thread wakeups 12% of its busy time, glibc's allocator 13%, and no function of
the gateway above 1.2%. Next: pace refusals by their measured CPU time, and stop reading from a refused key's connections.

## The resulting rules, as of 0.9.0

### Queues and memory

Free capacity goes to the key that runs least. A key that uses under an eighth of a queue starts at once, until
the total reaches twice the limit; no key counts for more than the limit there. A request that has not started after 10 s, or a transfer after 50 s, also gets `SlowDown`. A refused
request had no effect, and the SDKs retry it. A read's size is known only after its catalog lookup.

A burst of large transfers therefore waits, and is charged no memory until it starts. Under a lasting overload each admitted transfer waits
about 25 s, so a client needs a longer timeout than that.

A request whose client limits its speed has no weight in these queues, so thousands of slow clients make no other
request wait there. They still use CPU time (measured). While the gateway's own link has a queue, only clients below 2 MB/s count as slow. If a link that only the
clients use is saturated, they all do, and memory is the only limit.

A lone key's requests may occupy 80% of `max_connection_count`, and each further key's 80% of the rest. Beyond that they get `SlowDown`.

A refusal costs CPU time too. Beyond 2,000 a second per foreground thread, refusals are delayed, which slows a client
that retries at once.

Time in a queue does not reorder writes: a write that was delayed while another one changed its key is refused. It gets `SlowDown` if
any request waited in a queue meanwhile. A write that waits for an earlier one, such as a long copy, keeps running in its queue.
Every 2 s it gets `SlowDown` if other requests of its access key wait to start there.

#### Memory

`gateway.client.memory_bytes` (6 GiB) bounds the buffers of transfers. A transfer never waits for memory.

| Part | Use | A lone key gets | When it is exhausted |
|---|---|---|---|
| Two thirds | 512 KiB per read, 1.25 MiB per write, and what the transfer moves in 0.5 s; six times an XML body | 80% | New requests get `SlowDown` |
| One third | Read-ahead until a client's speed is known, and read-ahead that was cancelled; a write's plaintext for another attempt; sixth projections after the quorum | 50% | A read starts with a small window. A write drops its plaintext, and a node whose backlog exceeds its memory. If it loses two of a segment's nodes, it copies the segment from the other four. Four such copies run at once, with about 8 MiB each beyond `memory_bytes` |

Each further key gets the same fraction of what is left. A connection's HTTP and TLS buffers, up to 1 MiB, are
bounded by `max_connection_count` instead. Up to 1 GiB of freed buffers stay in a pool for 20 to 40 s.
With 500 slow uploads and 5,000 slow downloads a gateway uses about 7 GB.

#### Nodes

Uploads, foreground reads and background reads each have a queue, shared among hospitals and operators in the
same way. 256 requests wait for the disk at once, and a caller gets "busy" when 256 more wait, the oldest for
250 ms. A transfer that waits for its caller holds only 512 KiB of `node.transfer_memory_bytes`.

With each upload, a gateway states how many others the access key has open to that node. A lone key gets 80% of its
hospital's share, and its further uploads get 503.

## Bursts of large transfers

32 running and 16 waiting transfers refused clients with a fixed but larger number of threads, which MinIO serves. On 8 cores with 60 MB objects and one
gateway, 0.7.0 refused 492 of 771 GETs from 64 closed-loop clients, 286 of 322 such PUTs, and 303 requests while `s5cmd` copied 100 files in and out.

| Option | Verdict |
|---|---|
| Never refuse below 256 or 1,280 waiters, `s5cmd`'s workers and parts | On one core or 1 Gbit/s that is minutes of work, so the waiters time out instead |
| A longer `max_age` | At five times the capacity, a queue of that age holds five times as much work |
| Estimate the wait from the starts of transfers | 32 equal transfers end together, so nothing starts for 15 s at 1 Gbit/s |
| Allow the length that a queue reached while it was young | It separates closed from open loops, but refuses a second client or a second phase |
| **Estimate the wait from the bytes moved since the oldest waiter arrived** | One counter per key. A queue without progress is refused as before |

The limit is 25 s, below the Java SDK's timeout of 30 s. **The cost:** a lasting overload now has a backlog of 25 s, not of 48 transfers, so the goal of a recovery
within 2 s is given up for large transfers, and a client with a shorter timeout gets timeouts in place of refusals. Small requests are unchanged.

With this rule the same runs had no refusal of 64 or 256 GETs at once, of 128 PUTs of distinct keys, or of `s5cmd`, and the gateway's peak memory was 1.2 GB, as before.
64 clients that overwrite the same 8 keys still got `SlowDown` for 60 of 97 PUTs. The likely cause is I11, which refuses a delayed write whose key has changed; the messages were not recorded.

## Five times a gateway's read capacity

The goal is 90% of the peak's goodput, and `SlowDown` within 1 s. **The second half holds with up to 1,000 connections per core, and the first was not reached.**
These are indications: development builds, a gateway on one core, tmpfs, and a shared machine at a load average of 50 to 120, on which the capacity varied by 20%.

### Large reads

The queue of 25 s that serves bursts also stood under a lasting overload. It is now kept short, like that of writes, once 256 transfers have been refused without a pause of 2 s.
A queue of 2,048 may hold only 5 s, because 25 s of smaller transfers are more than a gateway's connections.

| 60 MB, open loop for 60 s, a client timeout of 20 s | Before | After |
|---|---|---|
| Goodput after the first 20 s | 38% | 82% |
| Timeouts; those of requests from the last 24 s | 1,352; 399 | 168; 0 |
| Successes of the last 24 s: p50; p99, s | 19.7; 20.0 | 1.7; 2.6 |
| Refusals' p99, ms | 342 | 431 |
| Recovery, s | Over 5 | 1.2 |

The first seconds of an overload look like a burst, so their reads still wait for up to 25 s. The missing 18% were not profiled. The peak was measured with 8 clients, and the overload runs 32.
256 closed-loop clients on four gateways made 593 such reads without a refusal.

### Small reads

A refusal cost 190 to 230 µs, and the pacer's 2,000 a second so took 40% of a core. It released them one by one, and each woke the runtime and the audit thread.

| Change | Load | Goodput before; after | Refusals' p99, s |
|---|---|---|---|
| Refusals end in batches of 20 ms, which halved their cost | 0.3 MB, open loop, 6,000 connections | 50%; 65% | 12.3; 9.9 |
| Both that, and a delay of up to 0.8 s beyond 500 refused reads a second | 0.3 MB, 1,000 connections that retry at once | 49%, 49%; 68%, 80%, and 56% under a profiler | 0.36; 0.87 to 1.01 |
| The same | 4 KiB | 52%, 65%; 74%, 86% | 0.38; 0.97 to 1.01 |

The first row's 6,000 connections cannot carry the offered load at the pacer's rate, so its latency is mostly the wait for a connection, and the second change has no effect there.
A gateway of 8 cores has 1,000 connections per core by default, which the other rows stand for.

**What stands in the way.** With C connections that are refused after 1 s, refusals take C times their cost. A tenth of a core then allows 100 µs at 1,000 connections, and the
closed-loop client also reconnects after each one. The profile is flat: no function gains over 1% of the core. Every refusal has a durable audit record. With no limit on connections,
90% at five times needs a refusal of a fortieth of a read, 7 µs at 4 KiB, which is probably less than its two system calls.

Reads of a few MB are refused only after their lookup, which costs about as much as a small read. They were not measured after these changes.
