# Bug 261: CreateMultipartUpload refused `Content-Type: multipart/*`

**Found by:** a model tester of clients (`multipart-content-type`).

**Symptom:** a large upload with DICOMweb's `multipart/related` got 501.

**Cause:** the refusal of form uploads covered every POST.

**Fix:** it exempts `uploads` and `uploadId`.

**Tests:** `test_multipart_upload_may_have_a_multipart_content_type` fails without the fix. The script passes.

**Cost:** none.
