# Bug 220: an index that became readable again hid acknowledged records

**Found by** a model that read the code. It was shown in a test, not on a running cluster.

**Cause.** A recovery without the index puts the tail after the last record that is not erased, which can be before the index's
tail. After an append there and a crash, the next recovery could read the old index, and scanned only from its tail.

**Fix.** The first append after such a recovery replaces the index durably.

**Test.** `index_that_becomes_readable_again_hides_no_later_record` failed before.
