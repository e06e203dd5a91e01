# Bug 1803: an undone delete marker shared its date with one version in a thousand

**Found by** a model tester. After a restore and a later write, `rclone --s3-version-at` omitted each file that was written one millisecond after a whole second.

**Cause.** A regression. The marker is listed a millisecond before the restored version, and a later step moved every whole second forward by a millisecond.

**Fix.** Only dates of writes are moved, and the marker's is derived from the result.

**Test.** `undone_marker_is_listed_before_the_restored_version_at_every_millisecond`.
