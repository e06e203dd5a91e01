# Deterministic simulation

## The problem

The fault tests ran real processes, so a seed fixed the faults but not the interleaving, and a failure could not be
replayed. They could not cut power: a killed process leaves its unsynced writes in the page cache. Figures for slow or
distant operators needed a cluster of machines for each attempt.

## Options

| Option | Result |
|---|---|
| turmoil 0.7.2 | No bandwidth model. It steps every host at every tick: 13 simulated seconds per second with 21 idle hosts and a 1 ms tick, 1.4 with 0.1 ms, 0.04 with 210 hosts |
| madsim 0.2 (source read) | Replaces tokio in every crate, so openraft and tokio-util need patches. No bandwidth model |
| mad-turmoil 0.2 (source read) | Overrides the C library as we do, but is tied to turmoil's clock, and misses AWS-LC |
| One paused tokio runtime (not built) | Cannot crash or pause one process, and rounds link delays to 1 ms. 15 files use `std`'s `Instant` |
| **A runtime per process, and overrides of the C library** | 100 to 130 simulated seconds per second with 21 idle hosts. About 430 lines in the product, and no Cargo feature, so the simulation runs the compiled code of a server |

A runtime that calls `epoll_wait` with a timeout is idle until its next timer, so the simulation needs no tick. We expected
this to take days. The prototype replayed 100 of 100 seeds.

## Decisions

- **The workload and the checker are those of the real clusters.** They moved to `dev/history`, behind a trait with seven
  requests. Simulating the S3 layer would need seams for hyper, the MD5 pool and the audit thread, so a 300-line adapter over
  `Client` stands in for it. The adapter knows exactly when a request's last byte arrived; the gateway's estimate of that is
  tested only on real processes.
- **Power loss for the catalog is modelled below its real files.** Overrides of `write`, `pwrite64` and `fsync` keep the
  synced contents of each sector, which covers the log and redb without an interface in either. The same overrides fail the
  writes of destructors, which would otherwise turn each kill into a clean shutdown of redb.
- **Links have ideal congestion control.** The prototype had one unbounded FIFO queue at the receiver, so that a heartbeat
  waited behind every window in flight. Now connections share a link in round robin behind at most 10 ms of queue. A model of
  loss and BBR would only restate its assumptions.
- **Half of the seeds have no sweeps, scrubs or audits.** Each would find a lost projection, and its repair would hide the loss
  from the final verification.
- **A rebuild is repeated, not enlarged.** Ciphertext cannot be generated on demand, so 200 MB per node already needs 3 GB of
  memory, and lasts a few seconds. Start-up effects therefore weigh more than in a real rebuild of hours.

## Sources of nondeterminism

| Source | How it showed | Treatment |
|---|---|---|
| `getrandom` | Timing and event counts differed | Override |
| AWS-LC calls the kernel and RDRAND directly | Only ciphertext differed | `--wrap` of two symbols |
| A directory's inode and birth time, in the disk incarnation | Only ciphertext differed | The simulated disk |
| A replica's free space, sent to the leader | Only ciphertext differed; introduced within the hour after the first replay test | Constant under simulation |

Three of four changed no timing, which is why the trace hash covers the bytes.

## Calibration

The data path of 82b8094. No parameter was fitted.

| Condition | Simulated | Measured on machines |
|---|---|---|
| Rebuild with an operator at a fifth, relative to it stopped | 0.21 (500 Mbit/s links) | 0.38 (1 Gbit/s) |
| 150 IOPS, 0.3 MB objects, MB/s per node | 2.4 | 1.5 |
| A paused operator just after an outage, added read latency | 850 ms at p99 | 605 ms |
| Round trips of a 60 MB read | 5.1 | about 9, with slow start |
| 60 MB reads during a rebuild on 10 Gbit/s links | p99 of 174 ms at 349 MB/s per node | not measured |

The last row is optimistic: 14 nodes with NVMe disks share no uplink, and no site's link is a bottleneck.

One error in the model mattered. A simulated socket accepted a write whole or not at all, whereas Linux accepts a part, and the
transport's class gate waits for such a write. With partial writes, the p99 of reads during a rebuild on 500 Mbit/s links fell from
909 to 339 ms.

## Planted bugs

| Bug | Seeds that fail | As |
|---|---|---|
| Nodes' disks ignore syncs | 6 of 8 | Full redundancy never returns |
| Replicas' disks ignore syncs | 6 of 12 | A replica refuses its directory, or the catalog never recovers |
| A gateway serves stale versions | 12 of 12 | Not linearizable |

With a file per projection, ignored syncs failed only 2 of 12 seeds, both on the identity file: the overrides did not see that
store's writes of projections. They still miss `writev`, and system calls that bypass the C library.

## What the seeds found

A seed takes 3 to 8 s of one core, for about 55 simulated seconds and 1,000 requests. About 1,350 ran while the data path changed.
The last 453 runs (408 distinct seeds, with the packed store and both fixes) all passed. The 10,000 have not been run.

| Finding | Seeds | Outcome |
|---|---|---|
| An abandoned write made a later one succeed without effect | 4 of about 350 | Two causes, both fixed: [writes.md](writes.md#a-disconnect-that-the-gateway-never-sees). The first fix looked sufficient for 280 seeds |
| Without a retained log, one wiped replica and two that stop for a second block the catalog: both need a snapshot, which needs a majority | 6 of 453 | The documented case of `confirm-disk`, which the simulated administrator now runs. With the default log it never occurred |
| The verification's first request to a host that had lost power failed on a half-open connection | 3 of 24 | An error of the test, which now repeats a verification whose only finding is an unreachable node |

## Clock faults

Model testers found five ways in which wrong clocks lost data ([the catalog's time](catalog-time.md)), while 400 seeds passed. Each host
had only a constant skew, all shared one monotonic clock, and no retention ever ended.

| Decision | Reason |
|---|---|
| A host's clock is a function of the true time, in which events stay scheduled | A slew only converts a runtime's next timeout. Seed 1 without `--clocks` kept its trace hash |
| The permitted errors come from the plan of faults, not from the catalog | A check that asks the date clock repeats the bug |
| Periods last seconds, and certificates are 60 days old | A run cannot wait for days, but a step of 40 days must not end its connections |
| Four of ten restarts have exactly two wrong clocks | With independent choices and one late start, 137 seeds missed the backdating |
| A write follows a stalled one after 0.25 s | The history's check starts only at the client's timeout of 2 s |

Seeds 1 to 150 with `--clocks --rounds 1` ran on 354425b0, with this change and 06f037fa applied. 43 fail. They are classed by their faults
and their violation; no single fix was bisected.

| Bug | Seeds |
|---|---|
| Most catalog clocks are or were ahead, and a retention ends early | 39, **43**, 47, 80, 81, 94, 104, 107, 135, 145; by a slew alone 7, 14, 116, 146, 147 |
| Two slow clocks backdate versions after a restart | 24, 27, **37**, 50, 69, 103, 149. In all but 27 and 50 a version also expires early |
| Versions from while most clocks were slow expire at the correction | **30**, 38, 45, 54, 89, 95, 106, 115, 133; by a slew 71, 72, 144 |
| A restore on a fast host postdates versions, and a retention ends early | 6, **36**, 46, 66, 68, 105 |
| After a slow leader's handover, a stalled write undoes a later one | **32**, 47 |
| The same through a fence, under fast catalog hosts or slow gateways | 5, 14, 31, 147 |

The bold ones run in CI. No seed found the backdating by **one** slow clock, which needs a leader that serves within a second of reading only
three clocks. Real processes took two to five restarts for it, and few of these seeds have one slow clock and a restart.

| Run on the new design | Result |
|---|---|
| 22 seeds of two rounds, before 0d4652c0 | One found a leader that started the dates by its own clock, 20 hours ahead; that commit fixes it. One was an error of the test, which timed its final lookups on a slewed gateway |
| 51 runs of one round, and 62 seeds with `--random-features`, after 0d4652c0 | All pass |
| Seeds 1001 to 1150 with `--random-features`, on d95a0e4c | All pass. 73 have clock faults, with 47,858 dates, 9,832 ends of retentions, 7,694 expiries and 1,101 stalled writes |

A seed with random features takes 31 s of CPU on a loaded machine, so the 10,000 need about 86 core-hours. They have not been run.

## Why the batched rebuild was slow

The first batched path restored 121 MB/s per node on 10 Gbit/s links, against 349 for the old one, and 11 MB/s of 0.3 MB objects at 150
IOPS. One round each, in MB/s per node:

| Change | 10 Gbit/s, 60 MB | 150 IOPS, 0.3 MB | Spinning disk, 60 MB |
|---|---|---|---|
| None | 121 | 11 | 36 |
| No delay window | 174 | | |
| 400 MiB of prefetch memory at helpers, in place of 44 | 167 | 63 | |
| Both | 354 | | |
| Both, and 32 batches in place of 16 | 382 | | |
| Batches of at least 4 MiB | | 10 | |
| Windows start at 32 MB/s, and double every 25 ms | 151 | | |
| That, with equal shares of 3 MiB in 64 MiB | 246 | 76 | 64 |
| That, with shares of 5.25 MiB in 92 MiB | 246 | 28 (windows as before) | |
| **Shares of 3 MiB; windows start at 4 MB/s, and double every two round trips** | **201** | **72** | **55** |

We suspected the number of chains and the size of batches. The cause was that each batch took a quarter of the free prefetch memory,
so a helper's twelfth batch got almost none, and none at all once its caller reached its quota. A chain runs at the pace of its worst
helper. Larger shares reach that quota sooner, and are slower. The memory came from the target's receive windows, whose halving changed
nothing (259 and 259 without the delay window).

The rest is start-up: the rebuild lasts under a second, and with three times the data the chosen design reaches 344. Windows do not start
faster, because 166 targets with 16 chains at 4 MB/s already send the design's whole rebuild rate into uplinks that this model lacks.

## The old and the new path

| Simulated, seed 1 | 82b8094 | 43caccb |
|---|---|---|
| Rebuild with a node at a fifth, relative to it stopped | 0.28 | 1.02 |
| With an operator at a fifth | 0.21 | 1.03 |
| With the previous owner at a fifth | 0.19 | 0.92 |
| MB/s per node with a node; an operator; the previous owner stopped | 43.8; 40.1; 47.6 | 34.4; 35.8; 43.5 |
| Read p99 in those three runs, ms | 2,059; 2,129; 1,721 | 815; 981; 339 |
| p99 of a 60 MB read: healthy; an operator paused; just after an outage | 184; 199; 1,033 | 140; 166; 142 |
| Round trips of a 60 MB read: not cached; cached | 5.1; 5.1 | 4.0; 2.3 |
| Round trips of a cached 0.3 MB read | 3.0 | 2.0 |
| 10 Gbit/s, eight gateways: MB/s per node; read p99 | 339; 178 | 267; 118 |
| 150 IOPS, MB/s per node: 0.3 MB; 60 MB | 2.4; 24 | 72; 66 |

The old path ran before sockets had partial writes, and its store was charged one disk request per blocking job. The new path gives up
9 to 21% of the rate where reads compete for a link or the rebuild is short.
