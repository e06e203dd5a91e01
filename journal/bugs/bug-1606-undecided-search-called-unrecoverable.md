# Bug 1606: a readable object was called unrecoverable

**Found by** the fix of [bug 851](bug-851-wrong-bytes-in-different-stripes.md), which left it open. One operator lacks a segment, and two have wrong bytes with valid checksums in many different stripes.

**Cause.** A search that reached its limit reported the same failure as one that had tested every combination.

**Fix.** The node reports the first as undecided, and only the second makes a segment unrecoverable. The object is then listed as unverified. Release 0.9.0 ignores the new field.

**Why the nodes cannot restore it.** In such a stripe five slots are present, and one is wrong. Any four of them determine a stripe, so each of the five choices of the wrong slot fits
what the nodes have, if the error is that of another valid stripe. Only two things tell the choices apart: the stripe's tag, which needs the hospital's key, and the digest of a whole projection,
which answers only for all stripes together. With `n` such stripes, that is a search of at least 2^`n` inputs of BLAKE3. A digest per block and slot would end it for new data, at 12 kB per
projection of 4 MB and a new format, and would not help stored data. A gateway reads the object, so an upload of it restores all six slots.
The argument [holds only for deliberate errors](../no-fix-arguments.md).

**Tests.** `undecided_stripe_search`, `search_is_undecided_only_if_combinations_remain`, `segment_is_unverified_while_its_repairs_are_undecided`.

**Checked** [independently](../no-fix-arguments.md#the-nodes-cannot-restore-many-interleaved-wrong-stripes): the argument covers deliberate errors only.
