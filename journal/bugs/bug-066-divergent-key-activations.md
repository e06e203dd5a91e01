# Bug 66: two ready gateways could not read each other's objects

**Found by:** already on record; a model tester reproduced it (`known/divergent_key_activations_stay_ready`).

**Symptom:** each of two gateways added and activated its own key. Both were ready, and each answered 500 for the other's
objects.

**Cause:** a gateway opened only the markers of its sealing key and later ones. It must skip earlier markers, because a
rotation is also the remedy for a lost key.

**Fix:** the setting `activated-keys` lists every activated key, and a gateway that lacks one is not ready. A rotation marks
the keys that its gateway lacks as lost, and any gateway that has such a key removes the mark.

**Tests:** `test_gateways_that_activate_different_keys_are_not_ready` fails on 0.3.0. The script passes.

**Cost:** one more catalog query per gateway every 0.5 s, and a new setting that earlier releases ignore. While every gateway
that has a key is stopped, a rotation elsewhere cannot be told from the remedy for its loss, and makes that gateway ready.

**Failed attempt:** at first a gateway that had the lost key only in memory removed the mark too. A model tester showed that
the runbook's rotation then left every gateway unready. The key must now be in the gateway's file
(`test_key_that_exists_only_in_memory_stays_lost`).

## A rotation while the key's gateways are stopped

**Symptom:** the rotating gateway was ready and answered 500 for the stopped gateway's objects
(`rotation_while_key_holder_down`).

**Cause:** the rotation implied that the missing key was lost. No gateway can know that.

**Fix:** a rotation marks nothing. The administrator declares a loss with `coravel keyring accept-loss ID`.

**Tests:** `rotation_does_not_declare_a_missing_key_lost` and `test_access_keys_and_cors_rules_survive_the_loss_of_the_sealing_key`
fail without the fix. The script passes. The second test and `test_key_that_exists_only_in_memory_stays_lost` now run the new
command: they expected readiness after exactly the steps of this bug.

**Cost:** one more step after a key's loss. A gateway of 0.4.0 still marks keys when it rotates.

A gateway records an activation before the key seals; see [bug 363](bug-363-sealing-with-superseded-key.md).
