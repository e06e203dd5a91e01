# Bug 43: a paused replica fills the leader's disk

**Found by** a model tester (`catalog/paused_replica_fills_leader_disks`). The leader never purged its log, and exited with
`ENOSPC`.

**Cause.** Each attempt to send a snapshot retained the whole log, even on a disk that was almost full, and attempts never paused.

**Fix.** A transfer counts only once its target has accepted it, and a low disk takes precedence.

**Test.** `silent_snapshot_target_does_not_retain_the_log` fails without the fix. The script passes.

A later fix keeps the log for a silent voter, so that test uses a learner. The three `paused_voter_*` tests bound the log beside a paused
voter: by `max_log_bytes`, on a low disk, and by a sixteenth of the file system. Each fails without its limit.
