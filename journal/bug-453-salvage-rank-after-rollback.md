# Bug 453: after a catalog rollback, salvage ranks the lost version first

**Found by** a model tester; 0.4.0 has it too. A rollback lost a PUT and 200 earlier commits, and the key was written again.
Salvage wrote both versions, and gave the current one rank 2.

**Cause.** Salvage orders the versions of one incarnation by `start_index`, and a rollback reuses indexes.

**Open.** There was no time for a fix. Versions whose indexes and modification times disagree could share a rank.

**Expected failure:** `salvage_rank_after_rollback`.
