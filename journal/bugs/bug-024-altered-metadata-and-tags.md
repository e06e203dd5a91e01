# Bug 24: metadata and tags got 200 and returned altered

**Found by:** a model tester of the S3 interface (`s3/metadata_charset_ignored`, `s3/tag_header_decoded_lossily`).

**Symptom:** a name in ISO-2022-JP, GB2312 or UTF-16 encoded words returned as other characters. A Latin-1 tag returned with
U+FFFD.

**Cause:** s3s decodes every encoded word as UTF-8, and trims Unicode white space from plain values. `form_urlencoded`
replaces invalid bytes, in the query too, where a presigned URL carries metadata.

**Fix:** only UTF-8 and US-ASCII words are decoded. Any other value is stored and returned as it was sent, with its charset.
A tag header or a query that is not percent-encoded UTF-8 gets 400.

**Tests:** `test_metadata_keeps_its_meaning_in_any_charset` and `test_percent_encoded_text_must_be_utf8` fail on 0.3.0. Both
scripts pass.

**Cost:** `=?ISO-8859-1?Q?Smith?=` returns as that encoded word, not as `Smith`. Values that are already altered cannot be
repaired.
