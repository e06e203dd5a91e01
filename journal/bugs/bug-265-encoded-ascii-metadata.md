# Bug 265: encoded ASCII metadata returned altered

**Found by:** a model tester of clients (`s3-mismatches`).

**Symptom:** an encoded value lost its outer spaces, or was decoded twice.

**Cause:** s3s returns every printable ASCII value without encoding.

**Fix:** such a value is stored in the encoded words in which it was sent.

**Tests:** two cases of `test_metadata_keeps_its_meaning_in_any_charset` fail without the fix. The script passes.

**Cost:** its encoded size counts against the 2 KiB of metadata.
