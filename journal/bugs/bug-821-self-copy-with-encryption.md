# Bug 821: a self-copy that requested only encryption got 400

**Found by** a model tester, with `aws s3 cp --sse AES256` of a small object onto itself.

**Cause.** A self-copy must change something, and the encryption header did not count.

**Fix.** It counts, like a storage class.

**Test.** `test_self_copy_may_request_only_encryption` fails on 0.5.0.
