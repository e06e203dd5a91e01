# Bug 264: one unauthentic manifest made `s3cmd sync` crash

**Found by:** a model tester of clients (`unauthentic-listing`).

**Symptom:** `KeyError: 'ETag'`, and no object of the prefix was downloaded.

**Cause:** the listing omitted the element, which s3cmd requires.

**Fix:** the element is present and empty.

**Tests:** `test_object_under_a_lost_key_is_listed_with_the_etag_element` fails without the fix. The script passes.

**Cost:** a program that detects such objects must treat an empty ETag as absent.
