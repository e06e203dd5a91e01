# Bug 823: `aws s3 sync` misses an edit that was made during the file's multipart upload

**Found by** a model tester. A file was edited in place after its first part had been stored. The next sync exited 0 and skipped it.

**Cause.** A version is dated at its commit, which follows the edit. According to quotations of its user guide, Amazon S3 uses the upload's creation.

**Attempt, not kept.** A build that dated a completion by its upload's creation passed the tester's script. Without any fault or edit, it gave three wrong answers
that the present date does not give:

- `aws s3 sync` between buckets ran during an overwrite's upload and again after it, and the mirror kept the old version.
- `If-Modified-Since` with a `Date` from during the upload got 304, for an overwritten and for a new key.
- `rclone lsf --use-server-modtime --max-age`, with the time of a run during the upload, listed neither object.

**Open: no date is correct.** The next sync of the file needs a date before the edit. The mirror and the incremental job need one after their last run. Both read the same listing,
and the edit can precede that run. The last two results also exclude an earlier date for new keys only. The gateway cannot refuse the upload instead,
because its requests are the same with and without the edit.

It is a limit of P2. `test_multipart_object_is_dated_after_a_listing_that_lacked_it` fails with the attempt.
