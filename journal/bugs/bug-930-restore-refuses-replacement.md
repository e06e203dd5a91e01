# Bug 930: after a restore, a repeated replacement or drain was refused

**Found by** a model tester, in the unreleased fix of [bug 880](bug-880-revocation-ignores-used-bytes.md). Objects were deleted and written after the backup. With three replaced operators, every read failed.

**Cause.** The check added segments that only the restored catalog still had to `used_bytes`, which includes the lost writes.

**Fix.** A restored catalog skips that check. `restored_catalog_adds_no_estimate_to_used_bytes` fails without this, and both modes of the tester's script pass.

**Cost.** Restored catalogs keep bug 880.
