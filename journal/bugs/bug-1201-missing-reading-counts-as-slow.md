# Bug 1201: a missing clock reading counted as a slow one

**Found by** two model testers. After a restart of the catalog, one clock that was 40 days slow dated new objects, and a 30-day rule deleted them.

**Cause.** The median was the third-latest reading, however many there were.

**Fix.** The median is a range. A clock starts when that is narrow, from the leader's date, or at the reading nearest to a gateway's clock. See [the design](../catalog-time.md).

**Test.** `clock_starts_only_when_no_missing_reading_can_move_the_median`, `steps_of_two_clocks_misdate_nothing` and `test_two_slow_clocks_beside_an_absent_host_backdate_nothing`.
