# Bug 820: `mc cp --enc-s3` failed for multipart uploads and copies

**Found by** a model tester. With a file of 70 MiB, CompleteMultipartUpload and UploadPartCopy got 501.

**Cause.** mc repeats `x-amz-server-side-encryption: AES256` in those requests, and only the operations that create an object or an upload accepted it.

**Fix.** Parts, part copies and completions accept it too. Other values still get 501.

**Test.** `test_encryption_header_is_accepted_in_every_request_of_an_upload` fails on 0.5.0.
