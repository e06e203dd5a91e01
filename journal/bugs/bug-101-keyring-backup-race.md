# Bug 101: a concurrent `keyring backup` lost an activation

**Found by:** a model tester of backups (`restore/keyring_backup_race_loses_activation`).

**Symptom:** in 19 to 30 of 200 attempts, the shared backup listed an activated key as pending.

**Cause:** the merge preceded the lock, and under the lock `Keyring::save` compared only secrets.

**Fix:** `save` takes over the file's activations under the lock. That covers `add-key` and `restore` too.

**Tests:** `save_keeps_a_concurrent_activation`. The script passes, with 0 of 200.

**Cost:** none.
