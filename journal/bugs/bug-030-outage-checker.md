# Bug 30: the simulation reported writes during an outage that had reached five operators

**Found by** a model that ran 1,500 new simulated seeds on 48e8120. Four failed with "a write was acknowledged with fewer
than five reachable operators".

**Cause.** The checker's input was wrong in each seed. The simulation recorded one outage for as long as *any* two operators
were unreachable. Times are seconds in each seed's history (`--history-file`):

| Seed | Writes | Unreachable throughout | Lost during the writes | Returned during the writes |
|---|---|---|---|---|
| 9100048 | 9.24-9.53 to 10.64-10.65 | op3 | op4 at 9.78 | op2 at 10.62 |
| 9100087 | 38.47 to 39.23 | op6 | op2 at 38.66 | op4 at 39.11 |
| 9100891 | 7.39 to 8.69 | op4 | op0 at 7.53 | op3 at 8.66 |
| 9101433 | 4.14-4.15 to 4.98-5.02 | op1 | op2 at 4.73 | op5 at 4.88 |

Each write could reach four operators at its start, and was acknowledged just after a fifth returned. That equals an
operator failing just after the acknowledgement. A gateway could narrow that window with another round trip, but not close it: it
learns that an operator was reachable at some moment, never that five are at the same one. P5's text in docs/promises.md
now names this case; before, it excepted only writes that were durable before the outage.

**Fix.** An outage now dates from the oldest pair of operators that is still unreachable. Every write that cannot have
reached five operators is still a violation. The real seeds interrupt and restore operators in nested order, so their outages
were already of that kind. A model that did not write the change reran the four seeds and agreed; it noted that the
check is looser by exactly these writes.

**Test.** `outage_dates_from_the_oldest_pair_that_is_still_unreachable` has the order of seed 9100048.
