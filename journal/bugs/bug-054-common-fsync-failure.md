# Bug 54: after a failed fsync on three replicas, the only advice destroyed the catalog

**Found by** a model tester: `earlier/catalog_common_fsync_failure_has_no_recovery`.

**Cause.** The marker `fsync-failed-ID` lasted until the directory was emptied, although the danger, cached pages that the
disk lacks, ends with a reboot. Nothing that the failed fsync covered had been acknowledged.

**Fix,** taken over from be71e9e. The marker holds the boot ID. After a reboot it becomes a suspicion of corruption: the
replica refills if the others have a quorum, and otherwise scrubs its files and starts. The error says to keep them.

**Test.** `three_replicas_with_a_failed_fsync_keep_their_files_and_start_after_a_reboot`. It changes the boot ID in the
markers; no real reboot was tested.
