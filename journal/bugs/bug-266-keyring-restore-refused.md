# Bug 266: the runbook's `keyring restore` failed over a damaged keyring

**Found by:** a model tester of operations (`keyring-restore-refused`).

**Symptom:** with an empty, truncated or foreign keyring the command exited with 1, and nothing named a remedy.

**Cause:** the refusal is right, because the file may hold the only copy of a key. The procedure lacked a step.

**Fix:** the error and the runbook say to rename the file, keep it, and repeat the command.

**Tests:** `test_restore_over_a_damaged_keyring_names_the_remedy` fails without the fix. The script omits that step, and was
not run again.

**Cost:** none.
