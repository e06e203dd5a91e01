# Bug 1341: a form ignored its request's conditions and checksums

**Found by** a model tester. A form with the HTTP header `If-None-Match: *`, a wrong checksum or a legal hold overwrote the object with 204.

**Cause.** The form's fields replaced the request's headers before the list of supported headers saw them.

**Fix.** Such headers get 501. Applying them was rejected: the policy does not sign them, so a form's holder could set a hold or metadata outside it.

**Tests.** `test_form_with_a_header_that_would_be_ignored_is_refused`.
