# Bug 1051: a checksum error hid wrong bytes from `status --unrecoverable`

**Found by** a model tester, in the attempt at [bug 902](bug-902-pending-stripes-are-listed.md). Three operators had checksum errors in different stripes, and
wrong bytes with valid checksums in a common one. Every GET failed, and the command listed nothing until then.

**Cause.** The command trusted every block with a valid checksum.

**Fix.** The attempt was undone before any release, and the object is listed again.

**Test.** `checksum_errors_hide_wrong_bytes`.
