# Bug 405: retries of `StartBranch` evicted earlier branches

**Found by** a model tester as a lead. It was not shown on a cluster.

**Cause.** Each retry had a new ID, and an attempt that timed out could still commit. A rollback before the last 1,024 entries is not detected.

**Fix.** A leader retries with the same branch, and a repetition adds no entry (feature level 5).

**Test.** `repeated_branch_evicts_no_earlier_one`.
