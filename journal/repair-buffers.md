# More repairs than the buffers hold

20,000 repairs on 166 targets are 120 each. As full segments they are 480 MiB, and a target has 128 MiB, because it verifies a projection in memory before it writes it.

| Option | Result |
|---|---|
| Write unverified blocks to their final place | Not built. Extents are appended and recovered in order, so 120 open records need a new format. A hard disk would seek for each piece: 20 MB/s at 256 KiB (calculated) |
| Spill to a temporary file, and copy it once verified | Not built. It has those seeks, and three times the transfers |
| **A batch takes its buffer at its first message, or waits** | Kept |

Interleaving 120 transfers ends none of them sooner, because the target's disk or link is the limit. So the repairs take turns: each has an open chain, but at most
`max_buffer_bytes` of them receive. A chain behind a paused or queued helper holds no buffer, which also lets a hard disk's target run 16 long batches in place of 8
([helper-reports.md](helper-reports.md)).

The scheduler grants the buffers, and not a semaphore, because it must know that a waiting batch is neither slow nor stalled. The first batch with priority, and the
first without a rate limit, never wait for starved or throttled ones. That can exceed the setting by two batches. Copies keep the old admission, so that a chain can always be measured beside them.

1,050 repairs of 1 MiB projections on two targets; the peak over all five parties, of a development build on tmpfs, one run each:

| Cumulative | KiB per repair |
|---|---|
| Before, with `max_buffer_bytes` raised to 4 GB ([bug 111](bugs/bug-111-repair-memory.md)) | 1,900 to 2,995 |
| Buffers at the first message, with the default setting | 1,113 in the first pause |
| A helper waits for credit before it takes its input | 893 in that pause, and 938 at most |

The largest node then has 202 MiB. With 127 full segments per target, which is their share of 20,000 on 166 targets, and pauses of 30 s, it has 179 MiB, against a limit of 256.
The last repair with four helpers is stored 5.4 s after an operator's pause. These tests raise `max_in_flight` and `max_helper_streams`, and use the smallest window.
They have two nodes per operator; 166 targets were not run.
