# Bug 262: the preflight of a presigned URL got 403

**Found by:** a model tester of clients (`presigned-preflight`).

**Symptom:** a browser could not use a URL that signs any header but `Host`. The refusal of an expired URL had no CORS
headers.

**Cause:** the signature's checks ran for OPTIONS too, and their errors bypassed the CORS rules.

**Fix:** OPTIONS skips them, and their errors get CORS headers.

**Tests:** `test_cors_rules_apply_before_the_signature_is_checked` fails without the fix. The script passes.

**Cost:** a preflight's audit record has no `access_key`.
