# Bug 711: the JavaScript SDK's presigned uploads got `BadDigest`

**Found by** a model tester, with `getSignedUrl` for PutObject and UploadPart and the SDK's defaults.

**Cause.** The SDK puts the CRC32 of an empty body into the URL, and the gateway enforces a checksum in the query. Most public reports say that Amazon S3 ignores it.

**Fix.** The gateway ignores only that value, only in a presigned URL that also has `x-amz-sdk-checksum-algorithm`. It stores the CRC32 of the actual body.

**Test.** `test_presigned_url_ignores_only_the_checksum_that_an_sdk_computed_without_a_body` fails without the fix.

**Cost.** Such a URL cannot restrict its holder to an empty body. `Content-MD5` or another algorithm can.
