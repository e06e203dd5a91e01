# Bug 777: a self-copy got 503 if its client and then another changed the tags during it

**Found by** a model tester, as the remainder of [bug 712](bug-712-self-copy-signed-date.md). Release 0.4.0 answers 200.

**Cause.** The row kept the date from before the tags for only one signer.

**Fix.** From feature level 6, that date moves into the signer's marker together with its last one, and returns to the row with its next change of the tags.

**Test.** `tags_of_two_signers_do_not_refuse_a_replacement` shows the old outcome at level 5. A copy that precedes its signer's last write is still refused.

**Cost.** About 12 bytes in such a marker.
