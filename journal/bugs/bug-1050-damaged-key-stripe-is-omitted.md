# Bug 1050: `status --unrecoverable` omitted an object with a damaged key stripe

**Found by** a model tester, in the attempt at [bug 902](bug-902-pending-stripes-are-listed.md). One operator had a checksum error in the key stripe, and two
others in one data stripe. Every GET failed, and the command listed nothing.

**Cause.** A gateway requests the key stripe from every source, so that projection serves no stripe. The command counted it for its other stripes.

**Fix.** The attempt was undone before any release, and the object is listed again.

**Test.** `damaged_key_stripe`.
