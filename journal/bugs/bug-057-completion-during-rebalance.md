# CompleteMultipartUpload failed throughout a rebalance

**Found by:** a model tester, with `repair/multipart_completion_fails_during_rebalance`: 503 on every retry while two
operators moved groups.

**Cause:** only current owners could confirm a part, and they copy recent parts last.

**Fix:** from feature level 4, an unreleased, unrevoked previous owner can confirm a part's segment for its slot. New
segments still need five current owners.

**Test:** `previous_owners_confirm_parts_but_no_new_segment`, which also shows the refusal at level 3. The script
passes.
