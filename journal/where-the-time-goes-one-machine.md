# Where the time goes on one machine

**Question.** Release 0.9.0 leaves 5 of 32 cores idle in a loaded rebuild, and 12 without load. What does repair wait for?
[Separate machines](where-the-time-goes.md) have their own entry.

**Method.** The [main job](../docs/reference/performance.md) on 32 Zen 3 vCPUs: 300 objects of 60 MB on tmpfs, 12 nodes, two targets, 256 groups, and 5 GB/s of reads and 0.9 GB/s of uploads
for 9 s. A temporary probe split each repair task's time by state into CPU time, preemption, the wait for a wakeup, and the delay from the wakeup to the poll. Thread times are from
`/proc/PID/task/*/schedstat`. Each cell has three runs. **The host was busy**, so the loaded rates are far below the published 0.97 GB/s, and two loaded rebuilds outlasted their load by up to 0.1 s.

## Release 0.9.0

| | Without load | Under load |
|---|---|---|
| Restored, GB | 4.55 | 4.80, with the uploads since the loss |
| **Elapsed, s** | **1.60, 1.78, 1.58** | **7.90, 7.96, 6.85** |
| **Limit, s** | **0.78** | **2.3** |
| vCPUs that the host withheld (steal time) | 0.1, 1.7, 0.5 | 3.3, 3.5, 2.0 |
| The replacement command has returned, ms | 27, 28, 25 | 49, 41, 71 |
| Both targets have the map | 28, 31, 27 | 47, 43, 70 |
| Both have their first listing | 37, 45, 36 | 63, 63, 83 |
| Both have their first block | 58, 67, 58 | 83, 84, 98 |
| Both have committed a batch | 110, 129, 108 | 141, 100, 167 |
| Half of the bytes are committed | 852, 955, 875 | 3,640, 5,561, 3,772 |
| 90% of the bytes | 1,416, 1,619, 1,421 | 7,259, 7,499, 6,389 |
| Half of the groups are complete | 1,192, 1,356, 1,149 | 6,335, 6,887, 5,354 |
| 90% of the groups | 1,505, 1,683, 1,478 | 7,524, 7,855, 6,636 |
| The first target is complete | 1,462, 1,735, 1,478 | 7,844, 7,930, 6,538 |
| The last group and target | 1,558, 1,745, 1,556 | 7,845, 7,937, 6,810 |
| From then until the client has read the status, ms | 40, 35, 25 | 55, 25, 40 |
| A batch's duration: median; longest, ms | 66 to 76; 190 to 196 | 228 to 286; 1,211 to 1,664 |
| Read p50; p99, ms | | 103; 196, 96; 171, 82; 128 |
| Upload p50; p99, ms | | 346; 782, 388; 744, 263; 472 |

A replaced operator is revoked, so no release follows. The status shows the end as soon as the last report arrives, and does not wait for the leader's poll.

**The limit** counts the passes that the protocol needs, at [their measured cost](zero-copy-sends.md#what-a-pass-costs) in CPU-seconds per GB. Each of four hops reads its block (0.28), writes ciphertext (0.35),
reads it at the receiver (0.28), and encrypts and decrypts (0.1). Twelve keystreams cost 0.6, and the target's digest, record and write 0.9. That is 5.5, on 32 cores or on the 11.5 that the load and its client leave.
It counts a vCPU as a core, and no system call.

## What the time is spent on

Cores, and threads that were runnable and not running, averaged over the rebuild:

| Threads | Without load: running | Queued | Under load: running | Queued |
|---|---|---|---|---|
| Repair | 16.6, 15.3, 16.4 | 14, 14, 14 | 4.3, 4.0, 4.5 | 28, 26, 23 |
| Reads: gateways | | | 6.4, 6.1, 6.0 | 4.2, 3.6, 2.7 |
| Reads and control: nodes | 0.8 | 0.2 | 4.2, 4.0, 4.0 | 3.6, 3.2, 2.5 |
| Uploads: gateways with MD5; nodes | | | 3.4 to 3.6; 1.2 | 4.2 to 6.3; 4.7 to 5.7 |
| Disk threads | 0.9 | 0.5 | 0.6 | 1.0 to 1.4 |
| Catalog, with the status that the client polls | 0.6 | 0.2 | 0.9 | 1.1 |
| **Idle** | **11.9, 12.9, 12.2** | | **4.8, 6.0, 6.6** | |

Percent of a batch's time at each party, until 90% of the bytes. Each cell is the median without load, then under load.

| Party | On a CPU | Preempted, or woken and not polled | Setup and admission | First block from upstream | Later blocks | Credit or socket downstream | Disk, commit and sync |
|---|---|---|---|---|---|---|---|
| First helper | 17; 4 | 6; 13 | 0; 0 | | | 78; 83 | 0; 0 |
| Second | 16; 4 | 10; 19 | 2; 1 | 9; 7 | 18; 19 | 45; 49 | 0; 0 |
| Third | 14; 3 | 10; 19 | 1; 1 | 17; 15 | 30; 31 | 28; 31 | 0; 0 |
| Fourth | 12; 3 | 10; 16 | 1; 1 | 25; 23 | 43; 48 | 9; 7 | 0; 0 |
| Target | 9; 2 | 11; 12 | 0; 0 | 30; 29 | 42; 52 | | 8; 2 |

A wait for a neighbour includes the time until a thread of the own process runs and polls the socket. A restored GB costs each helper 0.28 CPU-s to receive and decrypt, 0.40 to read, check, mask and add its term,
and 0.38 to encrypt and send. The target takes 0.26 and 0.66. Connection drivers and the runtime add 0.75 in all.

## Findings

| Suspect | Verdict |
|---|---|
| **The kernel's placement of threads** | Cores are idle while more threads than that wait in run queues. A chain waits for whichever of its five parties is queued |
| Start and end | 0.1 s together. They matter only without load, at 6% |
| The tail | The last tenth of the groups takes 1 to 4% of the time. The last target is last because it owns up to 15% more bytes |
| Disk, sync, catalog, admission | Together under 10% of a batch at the target, and under 3% at a helper. No helper answered "busy" |
| Drivers that read into cold buffers | **Wrong guess** at this size: with a lease from the start and a wait for credit before each message, the task's own cost of receiving stayed at 0.29, so it reads its socket already |
| Nobody polls the sockets while a task runs | **Wrong guess:** waking another worker at each poll gave 2.62 and 2.78 GB/s without load, with 12.5 idle cores |
| Too few batches | Unproven by the earlier test. `max_in_flight = 40` gave 0.71 to 0.95 GB/s and a worse p99, but `max_buffer_bytes` admits only 15 full batches, so it mainly shrank the windows |
| The slow run of 0.74 GB/s | Probably the host. In 13 loaded runs of all variants the rate followed the steal time: 0.90 at 0.2 cores, 0.77 at 0.7, 0.62 to 0.71 at 1 to 2.7, and 0.54 to 0.57 above 3 |

## The idle cores

`perf record` of `sched_switch`, `sched_wakeup` and `sched_migrate_task` gives every CPU's run queue at every moment. One run each of about a second, without `SCHED_IDLE`:

| Average number of CPUs | Without load | Under load |
|---|---|---|
| **Idle, while a runnable thread waits on another CPU** | **6.9** | **5.8** |
| Idle, and being woken | 0.2 | 0.2 |
| Idle, with no runnable thread anywhere | 0.2 | 0.0 |
| Threads that wait behind another thread | 15 | 46 |
| Wakeups that went to a busy CPU while another was idle; their mean delay | 54%; 0.7 ms | 59%; 1.2 ms |

So Coravel offers work for every core, and the kernel does not place it. Which rule is responsible was not established. The guest's kernel has a nonstandard setting `kernel.sched_vcpu_pack`, whose name
suggests that it packs threads on purpose. A stock kernel also shortens its search for an idle CPU at high utilization, and skips halted vCPUs. No kernel setting was changed, and no physical machine was measured.
[A later entry](idle-cores.md) separates these causes.

## What each change gains

One temporary build read its settings from shared memory, so variants alternated in random order within one cluster. Three clusters had 6, 3 and 2 background threads per node, and 200 objects.
Without load, a variant is one whole rebuild per cluster. Under load it is 8 or 9 intervals of 0.9 s in consecutive rebuilds, and its rate and p50 are adjusted by regression for the gateways' CPU time
and the steal time, which averaged 1.3 cores. The standard error of a rate is 0.08 GB/s without load, and 0.03 with it. Costs are the repair threads' CPU-s per GB. Each p99 has about 700 reads.

| Variant | Without load: GB/s; cost; idle cores | Under load: GB/s; cost; idle cores | Read p50; p99, ms | Verdict |
|---|---|---|---|---|
| `SCHED_IDLE`, as in 0.9.0 | 2.74; 5.03; 14.3 | 0.77; 5.95; 5.3 | 92; 161 | [Removed](idle-repair.md#removal) |
| **Nice 15, the base of the other rows** | 3.27; 5.57; 10.6 | 0.71; 5.97; 5.7 | 93; 167 | **Kept** |
| **A:** non-temporal stores into the target's record | 3.25; 5.53; 11.0 | | | **Kept**: one path for uploads and repairs. Its gain is within the noise here, and 4% of the cost on a Zen 5 |
| A, and windows of 4.5 MiB at every hop | 3.38; 5.26; 11.3 | 0.75; 5.60; 5.7 | 93; 149 | Not kept: it doubles a helper's memory |
| A, and windows of a whole batch | 3.45; 5.15; 10.7 | | | The same |
| The same, with 8 batches | 3.03; 5.15; 13.6 | 0.78; 5.35; 5.9 | 90; 152 | The cheapest under load, and slower without |
| A, 32 batches, windows of 4.5 MiB | 3.31; 5.55; 10.8 | 0.81; 5.73; 5.3 | 96; 164 | Four times the memory. About four batches a second were restarted or failed, against none |
| The same with batches of half the size | 3.40; 5.39; 9.9 | 0.79; 5.71; 5.4 | 96; 156 | The same, with one a second |
| `SCHED_OTHER` with a slice of 3 ms | 3.17; 5.64; 11.3 | 0.73; 6.01; 5.6 | 92; 149 | No gain |
| Nice 10, equal to uploads | | 0.82; 5.82; 5.2 | 97; 149 | The fastest. Not kept: repair would no longer yield to uploads, whose latency was not measured per variant |

| Background threads per node | Without load: GB/s against the mean; cost | Under load: GB/s against the mean |
|---|---|---|
| 6, as `dev up` had | -0.02; 5.67 | 0.00 |
| **3, one per core in all, as `join` configures** | +0.13; 5.43 | -0.01 |
| 2 | -0.10; 4.99 | +0.01 |

Each thread count is one cluster, so those differences include the host's drift. A busy Zen 5 showed the same order of costs: 5.71, 5.41 and 5.14.

**Pinning failed.** On that Zen 5, beside other work, one CPU per repair thread halved the rate from 2.0 to 1.1 GB/s, and a set of CPUs per node gave 1.5 to 1.8, in two runs each.
A pinned thread waits behind whatever else runs there, and its chains wait with it.

A status query costs the replicas 8 ms of CPU time and the command 9 ms, so the client's polling takes about half a core. It confirms the leadership twice. That was not changed.

## Release 0.10.0

The phases were not traced again: nothing changed in the start or the end. With the three kept changes, the alternating runs above give 3.2 to 3.4 GB/s without load, which is 1.7 to 1.8 times the limit of 0.78 s.
Under load they show no gain. [The manual](../docs/reference/performance.md) has the release's own runs.
