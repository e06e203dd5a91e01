# Bug 1616: a form's file name could add tags

**Found by** a model tester, from reading.

**Cause.** `${filename}` was escaped for the field `tagging`, but not for `x-amz-tagging`, whose value is a query string.

**Fix.** It is percent-encoded there.

**Test.** `test_file_name_adds_no_tag`.
