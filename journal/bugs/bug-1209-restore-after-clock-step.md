# Bug 1209: `object restore` refused a listed date after a corrected clock step

**Found by** a model tester. The real time was accepted instead, and selected an older state.

**Cause.** The command compared `--to` with its host's clock, and the restore compared it with dates that were 20 hours ahead.

**Fix.** A time up to the catalog's date is accepted. The command and `status` name a lead of over a minute. A real time cannot be converted, because the catalog does not know when its clocks were right.

**Test.** `lead_shrinks_at_half_speed_unless_it_exceeds_a_day` and `test_corrected_clock_step_ends_no_lock`.
