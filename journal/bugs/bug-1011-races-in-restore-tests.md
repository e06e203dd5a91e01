# Bug 1011: three tests of catalog restores failed by chance

**Found by** a model tester, who paused the tests or delayed their `fsync` calls. In each case the test was wrong.

**`assert_old_quorum_is_refused`**, which two tests share, failed in 2 of about 12 runs of the suite. It required
`Unavailable` for a command, but a client must report `OutcomeUnknown` if an attempt is in flight at its timeout. It
now accepts both, and checks on the old quorum that the command had no effect. 24 of 24 runs passed.

**`restored_catalog_gains_its_voters_before_the_first_scrub_ends`** failed 1 of 24 runs. It restarted the restored host
while two hosts were down, which ends the effect of `confirm-disk`. The learners then joined only if they entered an
epoch together with that host. The test now confirms the restore again. 30 of 30 runs passed.
