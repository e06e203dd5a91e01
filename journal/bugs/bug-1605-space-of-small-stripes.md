# Bug 1605: `operator replace` accepted a successor that was too small for small stripes

**Found by** the fix of [bug 1354](bug-1354-space-of-small-projections.md), which left it open.

**Cause.** The estimate added 2% to the shortest slot. Slot 5 adds 576 bytes to each stripe, which is 53% with 4 KiB stripes.

**Fix.** Each plan reads up to 1,024 live segments, from 64 positions that are spread over groups and commits, and scales their number of stripes per byte. 2% remains the minimum.

| Option | Verdict |
|---|---|
| Count each group's stripes | Exact, but stored data needs a recount of all segments, and it applies only after the finalization |
| A minimum for `stripe_data_size` | Breaks configurations, and leaves their data |

**Remains.** It is an estimate where gateways use different sizes.

**Test.** `replacement_needs_space_for_the_blocks_of_small_stripes`.
