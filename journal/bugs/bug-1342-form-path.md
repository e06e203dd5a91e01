# Bug 1342: a form wrote a key outside its policy

**Found by** a model tester. Posted to `/scans%2F`, a form for `inbox/1` wrote `/inbox/1`, and the audit log named `inbox/1`.

**Cause.** The PutObject's target was the request's encoded path plus the key, and was parsed again.

**Fix.** The target is built from the bucket and the key that the policy's check saw.

**Tests.** `test_form_writes_the_key_of_its_policy_under_any_path`.
