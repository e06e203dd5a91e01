# A restored catalog served nothing until its first scrub ended

**Found by** a tester, a model. With 3 million rows, four replicas that had caught up stayed learners for 30 s.

**Cause.** Before its first scrub ends, a leader changes no membership unless a second voter has its cluster map. A restored catalog has one voter.

**Fix.** Learners are asked too. The export that filled them has verified every row against the state hash.

**Test.** `restored_catalog_gains_its_voters_before_the_first_scrub_ends` fails without the fix. The script now shows no delay.
