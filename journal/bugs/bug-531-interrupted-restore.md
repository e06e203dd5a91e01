# Bug 531: an interrupted restore could not be repeated

**Found by** a model tester as a lead, and reproduced in the test: "is not empty".

**Cause.** The restore built `state.redb` in place. Deleting a lone `state.redb` is no fix, because it may be a replica's last file.

**Fix.** It builds the file in `restore.partial/` under the directory's lock, and renames it just before it writes `replica`.

**Test.** `interrupted_restore_can_be_repeated` fails without the fix.

**Cost.** An interruption between those last two steps still leaves a directory that must be emptied.
