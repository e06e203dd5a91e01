# Bug 922: `aws s3 sync` skipped edits if client and gateway shared a slow clock

**Found by** a model tester, in the unreleased fix of [bug 822](bug-822-slow-gateway-backdates-overwrite.md).

**Cause.** Versions had the replicas' time, which was after the times of files that were edited later.

**Fix.** The gateway advances a date only if the signed header's is ahead of its clock too, and by at most that lead plus 1 s.

**Test.** `fast_replicas_date_no_version_after_the_clock_of_its_signer` fails without the rule. The scripts of this bug and of bug 822 pass.

**Cost.** Presigned writes, and those of the SDK, keep bug 822.
