# Bug 263: tags under a lost key made an intact object unreadable

**Found by:** a model tester of clients (`tags-under-lost-key`).

**Symptom:** GetObject and DeleteObjectTagging got 500, although only the tags were sealed under the lost key.

**Cause:** the lookup failed if the tags did not open.

**Fix:** the error reaches only GetObjectTagging and copies that keep the tags.

**Tests:** `test_tags_under_a_lost_key_fail_only_requests_that_need_them` fails without the fix. The script passes.

**Cost:** such an object is served without `x-amz-tagging-count`.
