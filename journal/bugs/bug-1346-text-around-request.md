# Bug 1346: text around a signing request counted as another key

**Found by** a model tester. A renewal failed with "enrolled with another key" if one of the two files had been saved from an e-mail.

**Cause.** The key's identity was a hash of the whole file.

**Fix.** A request keeps only its PEM block. A record with an older hash matches if the request has the party's only key. One with several keys still needs `--new-key` once, because it does not say which is the latest.

**Tests.** `text_around_a_request_does_not_change_its_key`.
