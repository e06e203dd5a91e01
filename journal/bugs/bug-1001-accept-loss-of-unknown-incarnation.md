# Bug 1001: `catalog accept-loss` accepted any number

**Found by** a model tester. For a mistyped incarnation it printed "Accepted", and the problem stayed in `status`.

**Cause.** The state machine cannot know every incarnation: an abandoned restore exists only in an archive. Nothing else checked the argument.

**Fix.** The command refuses an incarnation that is neither in the catalog's lineage nor named by `status`. The logged command is unchanged.

**Test.** `status_reports_the_commits_that_a_restore_lost_until_they_are_restored_or_accepted` fails without the fix.

**Cost.** An incarnation that only an archive has needs `--force`. So can a repetition for one that is no ancestor, because `status` no longer names it.
