# Bug 99: three requests of S3 clients were refused

**Found by:** model testers (`s3/s3cmd_modify_refused_for_tagged_object`, `earlier/gateway_s3_mismatches`).

**Symptom:** `s3cmd modify` of a tagged object, `x-amz-object-attributes` on several lines, and botocore's bucket requests
with signature version 2 failed.

**Cause:** `x-amz-tagging-count` was not on the allowlist; every repeated `x-amz-*` header was refused; botocore requests
`/BUCKET` and signs `/BUCKET/`.

**Fix:** the count is ignored, the lines are joined as both signature versions do, and either path may be signed.

**Tests:** `test_copy_accepts_the_tag_count_that_s3cmd_sends_back`, `test_object_attributes_may_be_on_several_lines` and
`test_version_2_signature_of_a_bucket_request` fail on 0.3.0. Both scripts pass.

**Cost:** none.
