# An identical retry of a part failed the completion

**Found by:** a model tester, with `s3/identical_part_retry_fails_completion`: 400 `InvalidPart` in 90 of 150 rounds.

**Cause:** the gateway resolves ETags to part versions, and did not list the parts again when the catalog found another
version.

**Fix:** the completion is repeated up to four times, and then gets 503.

**Test:** `test_identical_part_that_races_with_the_completion_does_not_fail_it` fails on 0.3.0. The script fails 0 of 50
rounds.
