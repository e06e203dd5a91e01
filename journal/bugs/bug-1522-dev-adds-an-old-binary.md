# `dev add-operator` failed after an upgrade that used another path

**Found by** the model that made the independent check.

**Cause.** New processes ran the binary that had last started the cluster, which exited at the finalized level.

**Fix.** `dev add-operator` and `dev add-node` run their own executable, as `dev up` does.

**Test.** `test_data_of_each_stage_of_an_upgrade_survives_a_rebuild` edited `cluster.json` to avoid the bug, and no longer does.
