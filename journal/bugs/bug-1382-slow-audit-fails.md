# Bug 1382: downloads made intact projections fail their audits

**Found by** a model tester (`nodes/busy_link_fails_audits_of_intact_projections`). One client filled a 50 Mbit/s link, and three
operators got audit failures.

**Cause.** `stall_timeout` limited the whole transfer, which yields to reads. The third timeout was reported as damage.

**Fix.** An audit keeps the blocks that have arrived, and its next recheck continues after them. Only rechecks without a block
count, and the last has the priority of a read. A timeout per block was rejected: one node that sends a block every 19 s
would hold the gateway's only auditor for 20 minutes per projection.

**Test.** `audit_that_progresses_outlasts_the_stall_timeout`.
