# Bug 510: ASCII metadata with a tab was returned in base64

**Found by** a model tester. boto3 stored `CT\t512x512`, and HEAD and GET returned `=?UTF-8?B?Q1QJNTEyeDUxMg==?=`.

**Cause.** s3s encodes every value that has a control character, although a header may contain a tab.

**Fix.** The gateway puts such a value into the response's headers itself.

**Test.** `test_metadata_with_a_tab_is_returned_as_it_was_sent` fails without the fix.
