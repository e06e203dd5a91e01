# Bug 1240: a restored catalog revoked a hospital that had objects

**Found by** a model tester. The revocation outlasted the restore of a newer backup.

**Cause.** The check is served without a lease, so that a stolen key can be revoked, and then decided on outdated rows.

**Fix.** A hospital's revocation needs a lease, or `--force`.

**Test.** `test_outdated_catalog_does_not_call_a_hospital_empty`.
