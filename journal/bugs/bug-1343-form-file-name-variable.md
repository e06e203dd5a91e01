# Bug 1343: `${filename}` was stored literally outside the key

**Found by** a model tester. Metadata and `Content-Disposition` kept the variable's text.

**Cause.** Only `key` was expanded.

**Fix.** Every field is expanded before the policy's check, as in Amazon S3. The name is escaped in the tag document, the redirect URL and `Content-Disposition`. The added bytes have a limit, because the form is not authenticated yet; the key's expansion had none.

**Tests.** `test_file_name_is_expanded_as_text_in_every_field`, `expansion_has_a_limit`.
