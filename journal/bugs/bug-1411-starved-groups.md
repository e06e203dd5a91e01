# Bug 1411: starved batches demoted their groups, and lowered the required rate

**Found by** running `saturated_cluster_restores_the_required_rate_and_no_more` with other random choices: 70 MB/s were required, and 63 to 72 restored over 16 seeds.

**Cause.** A batch that reads and uploads had starved marked its group as stalled, and gave its helpers a speed of 0. The batches with priority then crowded into
the few other groups, whose helpers limited them to as little as 25 MB/s for seconds.

**Fix.** While the target lags and batches with priority receive data, the others give no speed samples and demote no group. The 16 seeds restore 69.6 to 73.4 MB/s.
The lag alone was the wrong condition: groups behind a long queue were then never demoted, and restored 103 segments in place of about 275.

**Test.** That test, whose five seeds fail without the fix.
