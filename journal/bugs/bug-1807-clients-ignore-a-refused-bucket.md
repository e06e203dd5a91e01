# Bug 1807: rclone ignored the refusal of `sealed-names`

**Found by** a model tester. With that option and an existing plain bucket, `rclone copy` succeeded, and the keys reached the catalog.

**Cause.** The refusal's code was `BucketAlreadyOwnedByYou`, which rclone and most scripts treat as a success. A bucket without the requested Object Lock had the same code.

**Fix.** Both get 409 `InvalidBucketState`.

**Tests.** `test_location_selects_the_form_of_a_new_bucket`, and the same check in `test_object_lock.py`.
