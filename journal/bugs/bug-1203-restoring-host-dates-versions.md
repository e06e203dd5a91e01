# Bug 1203: the clock of a restoring host dated all versions

**Found by** a model tester. After a restore on a host that was 50 minutes fast, dates stayed ahead, and short locks were void.

**Cause.** A restored catalog has one voter, whose clock was a majority. Its date then became the floor.

**Fix.** The majority is of the map's hosts.

**Test.** `clock_starts_only_when_no_missing_reading_can_move_the_median`, and the tester's script.
