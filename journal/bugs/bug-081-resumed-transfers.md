# Bug 81: one key's resumed transfers refused another key

**Found by:** a model tester (`datapath/resumed_transfers_starve_other_key`).

**Symptom:** after one key resumed 100 paused downloads, each request of another waited 10 s and got `SlowDown`.

**Cause:** resuming restores weight without a limit, and above twice the capacity no light tenant started.

**Fix:** against a light tenant, no other tenant counts for more than the capacity.

**Tests:** `resumed_requests_of_one_tenant_do_not_block_a_light_tenant`. The script passes.

**Cost:** none.
