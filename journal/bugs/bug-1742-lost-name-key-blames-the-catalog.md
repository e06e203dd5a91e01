# Bug 1742: a write to a bucket with a lost name key blamed the catalog

**Found by** a model tester (`lost_name_key_delays_other_lifecycle_scans`). A PUT got 503 with "the catalog is unavailable", while reads got the documented 500.

**Cause.** A ticket's request looks up the name key, and converted each of its errors to one of the catalog.

**Fix.** It keeps the error, so writes get 500 too.

**Test.** `test_bucket_with_a_lost_name_key_delays_no_other_lifecycle_rule`.

A second model tester showed that CreateMultipartUpload still got 503, because its ticket has no key. It now reads the bucket's form first, and the same test checks it.
