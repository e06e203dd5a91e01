# Bug 574: a restore preferred an abandoned incarnation whose loss was accepted

**Found by** a model tester. An abandoned restore had archived a generation. A later restore failed, and with `--accept-loss` it lost 20 of 20 objects.

**Cause.** The selection read accepted losses only from snapshots, and dated a history by its last generation or election.

**Fix.** It also reads them from the logs, and dates a history by its last commit: a generation's or branch's wall clock plus the catalog time since.

**Test.** `restore_passes_over_an_abandoned_one_whose_loss_is_accepted_in_the_log` fails without the fix. The script passes.
