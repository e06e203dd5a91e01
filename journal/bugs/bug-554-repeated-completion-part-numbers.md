# Bug 554: a repeated completion confirmed wrong part numbers

**Found by** a model tester, in a check of [bug 441](bug-441-repeated-completion-checksum.md). A completion that was repeated with the same ETags under other
part numbers got 200. Nothing was stored wrongly.

**Cause.** The object kept no part numbers with which to compare the repetition.

**Fix.** Its sealed headers get a hash of them, beside the upload's ID. Such a request now gets `NoSuchUpload`. Objects of earlier releases
have no hash, and are compared as before.

**Test.** A new assertion in `test_completion_checks_its_parts` fails without the fix.

**Cost.** 15 bytes per completed object.
