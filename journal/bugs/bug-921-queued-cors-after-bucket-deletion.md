# Bug 921: a queued PutBucketCors restored rules that a later DeleteBucket had removed

**Found by** a model tester, who delivered the request after its client had deleted and created the bucket.

**Cause.** `set_setting` compared the signed date only with the setting's, and those operations date only the bucket.

**Fix.** It compares both. The dates exist only from feature level 6.

**Test.** `queued_bucket_operation_undoes_none_that_its_signer_signed_later` fails without the fix. The tester's script passes.

**Cost.** [Bug 942](bug-942-slow-host-changes-cors.md).

**Limit.** A queued PutObject can still land in such a bucket; it undoes no write there.
