# Bug 1410: 20,000 repairs of default stripes needed 650 targets

**Found by** the expected failure that [bug 111](bug-111-repair-memory.md) left: a repair took 1.9 to 3 MiB, and the goal is 1 MiB.

**Cause.** A batch reserved all of its projections when it started, so `max_buffer_bytes` limited the running repairs, and a higher setting let all of them fill
their buffers at once. Each helper of a blocked chain also held a computed message beside the one in its receive window.

**Fix.** A batch takes its buffer when its first message arrives, and waits for one otherwise. A helper computes a message only when it has credit for it.
A projection is still verified in memory before it is written. [repair-buffers.md](../repair-buffers.md) has the options and the figures.

**Tests.** `repairs_of_default_stripes_survive_paused_helpers` (long) no longer raises `max_buffer_bytes`, and is unmarked. `repairs_of_full_segments_survive_paused_helpers` (long)
gives each node its share of 20,000 full segments on 166 targets. The scheduler's `tests/buffers.rs` runs in CI.
