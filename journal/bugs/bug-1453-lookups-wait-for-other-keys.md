# Bug 1453: one hospital's large deletions delayed every lookup

**Found by** a flood of 128 concurrent DeleteObjects. Another hospital's GETs had a p99 of 200 to 270 ms on a leader with one CPU.

**Cause.** A linearizable read waited for the application of all committed entries, whichever keys they changed.

**Fix.** The leader skips its own entries of other keys ([the design and the measurement](../hospital-floods.md#long-entries)).

**Tests.** `object_is_pending_until_its_entry_or_a_later_one_is_applied`. The simulation checks that lookups stay linearizable. No test asserts the latency.
