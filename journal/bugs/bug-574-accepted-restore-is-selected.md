# Bug 574: a restore preferred an abandoned incarnation whose loss was accepted

**Found by** a model tester. An abandoned restore had archived a generation. A later restore failed, and with `--accept-loss` it lost 20 of 20 objects.

**Cause.** The selection read accepted losses only from snapshots. And the abandoned generation was the latest, so its incarnation seemed to have run since.

**Fix.** The logs' acceptances count too, and an incarnation without a command of its own has not run.

**Failed attempt.** Dating each history by its last commit needs an estimate, because the catalog's time lags the wall clock. It erred by the
duration of a snapshot, and its test failed on a slow disk.

**Test.** `restore_passes_over_an_abandoned_one_whose_loss_is_accepted_in_the_log` fails without the fix. The script passes.
