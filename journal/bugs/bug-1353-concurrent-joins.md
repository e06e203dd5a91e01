# Bug 1353: concurrent `join --disk` commands chose one port

**Found by** a model tester. Four commands succeeded, and only one node could listen.

**Cause.** No lock covered reading the used ports and writing the new file.

**Fix.** `join` holds a lock file in the configuration directory. Locking the directory itself deadlocked a gateway's `join`, because saving the keyring locks it too.

**Tests.** `concurrently_added_disks_get_different_ports`.
