# Bug 1543: `NewerNoncurrentVersions` kept delete markers, and the versions below 1,000 of them

**Found by** a model tester (`retained_count_blocks_expiry_of_markers_and_versions`).

**Cause.** The gateway applied the count to markers too. And the catalog looks for the retained versions in only 1,000 rows.

**Fix.** A marker expires regardless of the count. A rule with tags or sizes matches no marker, so from feature level 10 the gateway also names the retained versions of a key that spans pages, and the catalog verifies each at the commit. A search without a bound would stall every read.

**Test.** `test_old_delete_markers_expire_beside_a_retained_count`, `test_versions_expire_below_many_markers_that_the_rule_does_not_match`, `named_versions_are_counted_below_many_delete_markers`.
