# Bug 1292: overloaded nodes stored no segment

**Found by** a model tester: with 8 ms syncs, 400 connections stored 300 PUTs a second, and 2,000 stored none.

**Cause.** Each node admitted another subset of the uploads, so none reached five of six. The gateway retried at once, and nodes wrote
uploads that it had abandoned.

**Fix.** Nodes refuse by a hash of the segment's ID, and drop an upload whose stream closes while it waits. The gateway backs off, and runs
fewer writes ([design](../overload.md)).

**Test.** `overloaded_queues_admit_the_same_requests`, `longer_queue_refuses_a_superset_of_the_same_uploads`,
`abandoned_upload_is_dropped_only_if_it_has_to_wait`.
