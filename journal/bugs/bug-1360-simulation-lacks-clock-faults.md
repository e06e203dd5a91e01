# Bug 1360: the simulation's seeds covered neither wrong clocks nor the optional features

**Found by** a model that reviewed the tests: 400 seeds passed while five bugs of the catalog's clocks lost data.

**Cause.** No fault changed a clock, and no retention or lifecycle age ended during a run. `scripts/test-simulation` enabled no versions,
erasure or sealed names.

**Fix.** `--clocks` adds [clock faults](../simulation.md#clock-faults), and the script lets each seed choose its features.

**Test.** Each of the five seeds of `wrong_clocks_misdate_nothing_and_end_no_period_early` fails on 354425b0.
`expiry_under_a_step_of_all_clocks_is_detected` shows that the check still detects an early expiry.
