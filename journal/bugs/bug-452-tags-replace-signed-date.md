# Bug 452: another client's tags let a queued write undo a newer one

**Found by** a model tester, in a check of [bug 340](bug-340-queued-write.md); 0.4.0 fails too. A client abandoned a PUT in HAProxy's queue and wrote
the key again. After another client had tagged the key, the first PUT undid the second.

**Cause.** `SetTags` replaced the version's signed date with its own.

**Fix.** From feature level 5, the date of another client's tags is a separate field, and a mutation is checked against both.

**Test.** `tags_of_another_signer_keep_the_date_of_the_version` fails without the fix.

**Cost.** About 12 bytes for an object that another client has tagged.

The fix of [bug 551](bug-551-dropped-signed-dates.md) replaced that field.
