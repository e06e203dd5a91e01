# Bug 922: `aws s3 sync` skipped edits if client and gateway shared a slow clock

**Found by** a model tester, in the unreleased fix of [bug 822](bug-822-slow-gateway-backdates-overwrite.md).

**Cause.** Versions had the replicas' time, which was after the times of files that were edited later.

**Result.** A limit by the signer's clock caused [bug 940](bug-940-signers-date-versions-differently.md), so both changes were undone.

**Test.** `test_client_that_shares_a_slow_clock_gets_no_date_after_that_clock` fails with the first change.
