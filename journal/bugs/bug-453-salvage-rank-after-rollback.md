# Bug 453: after a catalog rollback, salvage ranks the lost version first

**Found by** a model tester; 0.4.0 has it too. A rollback lost a PUT and 200 earlier commits, and the key was written again.
Salvage wrote both versions, and gave the current one rank 2.

**Cause.** Salvage orders the versions of one incarnation by `start_index`, and a rollback reuses indexes.

**Fix.** A version that has a lower index than another and is dated over 1 s later shares that one's rank, as does each between them.
Recovery records have no branch, so salvage cannot tell a rollback from a fast clock, and does not choose.

**Test.** `version_from_after_a_rollback_shares_its_rank_with_the_lost_ones` fails without the fix. The script passes once it reads shared ranks.

**Cost.** A gateway whose clock is over 1 s ahead causes shared ranks too. One whose clock is behind by the whole time between the two writes hides the rollback.
