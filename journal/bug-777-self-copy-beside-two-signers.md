# Bug 777: a self-copy gets 503 if its client and then another change the tags during it

**Found by** a model tester, as the remainder of [bug 712](bug-712-self-copy-signed-date.md). Release 0.4.0 answers 200.

**Cause.** The row keeps the date from before the tags for only one signer.

**Open;** no fix was tried. `tags_of_two_signers_do_not_refuse_a_replacement` is expected to fail.
