# Bug 823: `aws s3 sync` misses an edit that was made during the file's multipart upload

**Found by** a model tester. A file was edited in place after its first part had been stored. The next sync exited 0 and skipped it.

**Cause.** A version is dated at its commit, which follows the edit. According to quotations of its user guide, Amazon S3 uses the upload's creation.

**Open;** no change was tried. For an overwrite no date is safe: it must precede an edit during the upload, and follow every read of the previous version
during it, or [bug 822](bug-822-slow-gateway-backdates-overwrite.md) returns without any fault. A new key could have the earlier date, but a job that copies
what is newer than its last run would then miss the whole object, although no file changed.

**Expected failure:** `test_multipart_object_is_dated_before_an_edit_during_its_upload`.
