# Bug 441: a repeated CompleteMultipartUpload confirmed a wrong checksum

**Found by** a model tester. A completion that was repeated with a wrong `x-amz-checksum-crc32` got 200. Nothing was stored wrongly.

**Cause.** The repetition was compared with the object by its upload ID and its ETags alone.

**Fix.** It also passes `check_declared_values`: the object's checksum, checksum type and size. The object does not keep its parts' checksums, so
parts are still compared by ETag.

**Test.** `test_full_object_checksum`.
