# Bug 1352: a lifecycle rule with a control character could not be read back

**Found by** a model tester. The rule applied, but SDKs could not parse the bucket's rules.

**Cause.** Only tags were checked for characters that XML 1.0 forbids.

**Fix.** The ID and prefix of a lifecycle rule are checked, and so are the texts of a CORS rule.

**Tests.** `test_document_that_is_not_fully_understood_changes_nothing`, `test_cors_rule_that_could_not_be_read_back_is_refused`.
