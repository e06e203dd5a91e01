# Bug 1650: deleting a sealed bucket's objects did not relieve a full catalog

**Found by** the model that made sealed names the default, when `full_catalog_with_long_keys` failed with it.

**How it showed.** 20 s after the deletion of all 3,000 objects, uploads still got 503. A plain bucket recovered in 6 s.

**Cause.** An object's rows have two copies of its key, and its deletion leaves one. In a sealed bucket the deletion adds another to the feed,
which was kept for `tombstone_retention`, like that of the upload. So the deletion freed almost nothing for a day.

**Fix.** From feature level 10, the leader logs `TrimFeeds` for the changes after which the catalog has been full for 5 s. A cursor before the gap was already
refused, and its gateway scans the bucket. [The options](../sealed-names.md#the-feed-of-a-full-catalog).

**Not fixed.** `full_catalog_with_sealed_keys` still failed in 6 of 7 runs, and remains an expected failure. It moves the replicas to file systems of 96 MiB,
below the minimum of 200 MiB. The deletions grow the state file from 7 to 10 MiB, and the free space stays at 20 of the 24 MiB that are reserved. By `compute_reuse_credit`,
freed pages then count for at most 10 MiB minus the state file's size, whatever is trimmed. On 256 MiB the same case fails without the fix, and recovers in under 10 s with it (12 of 12 runs).

**Tests.** `full_catalog_trims_sealed_feed`, which is that case on 256 MiB, and `full_catalog_trims_the_feed_and_refuses_only_older_cursors`.
