# Bug 1200: a fast date clock voided new retentions

**Found by** two model testers. After the catalog hosts' clocks had been 50 minutes fast for 5 s, a version with 30 minutes of `COMPLIANCE` retention could be deleted at once.

**Cause.** The retention's duration was its date minus the date clock, so both of its conditions rested on that clock.

**Fix.** From level 10, the duration counts from the earlier of the date clock and the gateway's, and both must have passed the date. See [the design](../catalog-time.md).

**Test.** `retention_lasts_its_duration_on_the_slower_of_the_date_clock_and_the_gateways` and `test_corrected_clock_step_ends_no_lock`.
