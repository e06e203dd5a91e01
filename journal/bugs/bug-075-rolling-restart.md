# A rolling upgrade failed slow uploads

**Found by:** a model tester, with `upgrade/slow_upload_fails_in_rolling_restart`.

**Cause:** each operator's restart used one of a segment's four attempts.

**Fix:** the count starts again whenever a further batch has been sent.

**Test:** `segment_survives_a_restart_of_each_operator_in_turn` fails without the fix. The script passes.
