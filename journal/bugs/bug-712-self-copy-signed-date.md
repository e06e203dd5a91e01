# Bug 712: a self-copy got 503 if its client changed the tags meanwhile

**Found by** a model tester, in the unreleased check of signed dates. One client started a self-copy of 1 GiB, and changed the tags 2 s later.

**Cause.** `SignedTooEarly` compared the copy's date with that of the tags, although the copy keeps them and so undoes nothing.

**Fix.** `SetTags` keeps its signer's earlier date in the row, and a replacement that keeps the tags is compared with that.
Extending the copy's deadline by its duration would let a queued self-copy replace newer metadata.

**Test.** `date_of_tags_does_not_refuse_a_replacement_that_keeps_them` fails without the fix.

**Cost.** About 12 bytes for an object whose tags were changed.

**Open:** [bug 777](bug-777-self-copy-beside-two-signers.md).
