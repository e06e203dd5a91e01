# Bug 1456: refusals of small reads took half of a gateway's goodput

**Found by** the measurements of admission, and listed as a limit.

**Cause.** A refusal cost four times what its pacing assumed, partly because each one woke two threads by itself.

**Fix, in part.** Delayed refusals end in batches, and refused reads are held for up to 0.8 s. Goodput is then 68 to 86%
([the measurements](../admission.md#small-reads)).

**Test.** `only_refusals_beyond_the_burst_are_delayed_and_those_end_in_batches`.
