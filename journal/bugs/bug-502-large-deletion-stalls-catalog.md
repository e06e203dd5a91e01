# Bug 502: one deletion of many large objects stalled the catalog

**Found by** a model tester. A `DeleteObjects` of 320,000 segments delayed another hospital's reads by 1.8 s, with three leader changes;
one of 768,000 by 5 s. No request failed.

**Cause.** `delete_objects` superseded every segment of every key in one transaction, and every read waited for that entry. The leader took
the long command for a stalled disk, and handed over. An overwrite, an abort and `DeleteBucket` did the same for up to 131,072 segments.

**Fix.** From feature level 5, such a command supersedes at most 4,096 segments. It moves the other segment lists to `SUPERSEDE_QUEUE`, which
the leader drains with its cleanup commands. The keys still disappear atomically. A queued segment stays live, so its grace period only starts later.
The two lookups from a segment to its object accept an absent name only if the queue has it.

**Rejected.** A refusal above a number of segments would fail clients' default batches, and several commands would not be atomic.

**Tests.** `deletion_of_many_objects_supersedes_a_bounded_number_of_segments` and the two `queued_segments_*` tests fail without the bound.
The tester's script was not kept. A new one deleted 1,000 objects of 320 segments, once with each build, at a load average of about 100 on 32 cores:

| | Before | After |
|---|---|---|
| The deletion | 4.2 s | 0.11 s, and 23 s to drain the queue |
| Another hospital's slowest HEAD | 3.9 s | 0.41 s |
| Leader afterwards | Another | The same |

**Cost.** A table and a logged command. Until a segment leaves the queue, nodes repair it and `status` counts it, as unreadable too.
The deletion still copies about 10 bytes per segment. `CompleteUpload` is [bug 855](bug-855-completion-stalls-catalog.md).
