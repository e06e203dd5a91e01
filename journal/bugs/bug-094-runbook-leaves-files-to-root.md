# Runbook procedures ended in "Permission denied"

**Found by** a model tester: `earlier/gateway_runbook_leaves_files_to_root`. After a restore of the catalog or the keyring, or a new key, the service could not start.

**Cause.** Root creates those files, and the runbook omitted `coravel-create-user`, which gives them to the service.

**Fix.** Each such procedure now has that step. Giving every new file to its directory's owner was rejected: it would hand a keyring backup to
whoever owns the destination, and the keyring's own directory belongs to root.

**Test.** None in CI, because it needs root. The script follows the earlier runbook, so it still fails.
