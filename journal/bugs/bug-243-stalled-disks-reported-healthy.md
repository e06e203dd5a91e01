# Bug 243: stalled follower disks are reported healthy

**Found by** a model tester (`stalled-catalog-disks-reported-healthy`). Every PUT got 500, while all processes were ready
and `status` accepted writes.

**Cause.** A replica counted as stalled only if it could not apply a commit, and there was none.

**Fix.** A log write of 5 s ends readiness. An entry that is uncommitted for 5 s clears `writable` and adds a problem.

**Test.** `stalled_disks_of_a_quorum_end_readiness` fails without the fix. The script passes.
