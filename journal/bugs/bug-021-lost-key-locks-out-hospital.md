# Bug 21: losing the newest keyring key locked a hospital out

**Found by:** two model testers (`restore/lost_key_locks_out_hospital`, `upgrade/lost_rotated_key_blocks_access_keys`).

**Symptom:** after the runbook's rotation the gateway never became ready, every GET got 500, and `access-key create` failed.

**Cause:** each change sealed the whole `access-keys` setting under the sealing key, and every read or update had to open it.
CORS rules had the same fault.

**Fix:** these settings are sealed under the keyring's first key, which every copy has. For a list that an earlier release
sealed under a lost key, `access-key reset --lost-key ID` starts an empty one. PutBucketCors and DeleteBucketCors no longer
need to open the old rules. An automatic reset was rejected: a gateway whose keyring is merely outdated would destroy every
access key.

**Tests:** `test_access_keys_and_cors_rules_survive_the_loss_of_the_sealing_key` fails on 0.3.0;
`test_settings_that_are_already_sealed_under_a_lost_key_are_replaced` covers the reset. Both scripts passed unchanged at that commit.

**Cost:** someone with a disclosed keyring and a later catalog backup reads the access keys' IDs, descriptions and rights,
and the CORS rules, also after a rotation. Secrets are sealed for the gateways' own keys, and are not affected. No format
changes.

Since the second fix of [bug 66](bug-066-divergent-key-activations.md), `lost_key_locks_out_hospital` fails on readiness: it does not run `keyring accept-loss`.
