# Bug 1504: by default, the catalog and its backups had patient identifiers

**Found by** a model tester's search of the catalog's files for an object key.

**Cause.** Sealed names were an option, because the runbook for lost objects needs one more step with them.

**Fix.** From feature level 10, a bucket is sealed unless its request or the gateway's configuration selects plain names. Existing buckets keep their form.
[The decision and its cost](../sealed-names.md#the-default).

**Tests.** `test_location_selects_the_form_of_a_new_bucket`, `test_new_buckets_are_sealed_from_the_finalization` and
`test_write_key_cannot_replace_a_sealed_bucket_with_a_plain_one`.
