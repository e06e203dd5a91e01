# Bug 363: a restored gateway sealed under a superseded key

**Found by:** a tester, a model. The keyring from before a rotation decoded an object that a ready gateway wrote afterwards.

**Cause:** the rotation's stored backup has the new key as pending. A gateway that was restored from it could open every object
and marker, so it was ready, and sealed with the old key.

**Fix:** a gateway activates a pending key in memory once `activated-keys` lists it and it is not declared lost. That precedes
its readiness, and a reload keeps it. Ending readiness instead would cause an outage in each rotation.

**Test:** `test_gateway_with_a_backup_from_before_the_activation_seals_with_the_new_key` fails without the fix. The tester's script passes.

**Cost:** the sealing key can differ from what `keyring list` shows for the file. Other gateways follow an activation within about a second.

**A gateway that stopped within 0.5 s of an activation** had sealed under a key that `activated-keys` did not list. It now records the
activation before it loads the keyring, and before its first write after a start. So an activation waits for the catalog.
`test_activation_is_recorded_before_the_key_seals` fails without the former, and
`test_activation_is_recorded_before_the_first_write_after_a_start` without the latter.
