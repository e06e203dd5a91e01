# Bug 532: `keyring accept-loss` refused a key that a release before 0.4.0 had activated

**Found by** a model tester as a lead, and reproduced in the test. The runbook's command exited with 1.

**Cause.** It required an entry in `activated-keys`, and those releases write only a rotation marker.

**Fix.** A marker that is sealed under the key counts too.

**Test.** `test_loss_of_a_key_that_only_a_rotation_marker_records_is_accepted` fails without the fix.
