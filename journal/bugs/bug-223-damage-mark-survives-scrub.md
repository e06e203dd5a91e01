# Bug 223: a damage mark survived a clean scrub

**Found by** a model tester, who saw it once.

**Cause.** One read error marked a record, and only a repair cleared that. Without four helpers the intact projection counted as
missing for good.

**Fix.** A verified digest clears a mark that preceded the read.

**Test.** `verified_digest_clears_the_mark_of_a_read_error` failed before.
