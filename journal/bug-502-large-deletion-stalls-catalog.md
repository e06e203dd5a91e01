# Bug 502: one deletion of many large objects stalls the catalog

**Found by** a model tester. A `DeleteObjects` of 320,000 segments delayed another hospital's reads by 1.8 s, with three leader changes;
one of 768,000 by 5 s. No request failed. The same objects in 100 commands delayed them by 0.05 s.

**Cause.** `delete_objects` supersedes every segment of every key in one transaction, and every read waits for that entry. The leader takes
the long command for a stalled disk, and hands over.

**Open.** No fix was built. A refusal above a number of segments would fail clients' default batches. A queue of segment lists for
the cleanup commands would keep the deletion atomic, but leaves live segments without an object, which repair, the audit and `status` do not expect.

**Expected failure:** `deletion_of_many_objects_supersedes_a_bounded_number_of_segments`.
