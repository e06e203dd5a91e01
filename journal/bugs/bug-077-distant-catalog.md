# A long copy and PutBucketCors got 503 without another writer

**Found by:** model testers, with `datapath/long_copy_outlives_position_history` and
`s3/put_bucket_cors_always_refused_with_catalog_latency`.

**Cause:** lookups made the start late. The copy looked for an earlier position only at its end, when the history had
dropped it. A backdated write of an absent setting was always refused, because a removal left no marker. By reading,
tagging and `If-Match` also looked up the object before they read any position.

**Fix:** a write saves the position of its deadline when its start arrives. From feature level 4 a removed setting
leaves a marker. Tagging, `If-Match` and copies read a position during their lookup.

**Test:** `late_write_that_outlasts_the_position_history_commits` and `backdated_setting_ignores_unrelated_commits`.
Both scripts pass.

**Cost:** one more catalog query for those three kinds of request.
