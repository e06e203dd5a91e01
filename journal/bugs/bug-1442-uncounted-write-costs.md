# Bug 1442: the limits on writes missed large deletions and large commits

**Found by** a model, from reading.

**Cause.** A gateway counted a DeleteObjects of 1,000 keys as one write, so a few of them lowered its limit to 8 for every access key. A write of 1 MiB or more
committed outside every queue. The leader counted an abort, or the deletion of a large object, as one row, so one entry could change millions.

**Fix.** A write weighs its XML body. A large write counts in the request queue again for its commit, and busy nodes also lower the transfers' capacity. The leader
reads how many segments a deletion, an abort or an expiry will discard. An overwrite still counts only its new segments, because that would cost every PUT a read.

**Tests.** `large_deletion_counts_as_many_writes`, `large_write_counts_in_the_request_queue_again_after_its_transfer`,
`heavy_requests_of_one_tenant_leave_another_its_share_of_a_lowered_capacity` and `leader_can_count_the_segments_that_a_deletion_or_an_abort_will_discard`.
