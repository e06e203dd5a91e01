# Bug 996: a gateway never retried opening its record of acknowledged mutations

**Found by** a model tester as a lead, and reproduced with a directory at the record's path during the gateway's start.

**Cause.** The gateway logged the error and ran without the record until its restart, also after a full disk had been freed. It stored no position, and sent no complete report,
for which the catalog keeps the hospital's discarded parts from before an election ([bug 402](bug-402-abort-after-rollback.md)).

**Fix.** It retries every second, and merges the stored positions with those of its run. Until then the parts stay, because the record may name a lost completion.

**Tests.** `test_gateway_writes_a_record_that_it_could_not_open_at_its_start` fails without the fix. `record_that_opens_late_displaces_no_position_of_this_run` covers the merge.
