# Bug 1: a stall during a scrub postponed the next scrub without a bound

**Found by** CI: `scrub_finds_damage_that_no_read_reaches` failed in about one of eight runs. A model traced it to the product.

**Cause.** A replica waited 30 times a scrub's elapsed time before the next. That time included pauses of the process and
waits for the disk or a CPU. A stall of 3 s postponed the detection of damage by 90 s, and one of an hour by 30 hours.

**Fix.** The pause is 30 times the sum of the scrub's own step intervals, which depends only on the size of the state and
the log. A constant upper limit was rejected: it must be hours for a full catalog, and would not help a small one.

**Test.** `pause_during_a_scrub_does_not_postpone_the_next` stalls the first scrub for 3 s. It timed out after 60 s
without the fix.

**Cost.** On a disk that is slower than the step intervals, scrubs take more than a thirtieth of the time. The bytes that
they read per day stay bounded by the same figure as on a fast disk.
