# Bug 362: logrotate's `create` made the gateway refuse requests

**Found by:** a tester, a model: 4 to 110 failed requests in about 800 rotations, with the gateway under its own user.

**Cause:** logrotate creates the file as root and then changes its owner. An open in between counted as an unwritable log.

**Fix:** after a rotation, an open that is denied is repeated for 0.5 s.

**Test:** `rotation_may_set_the_owner_of_the_new_file_late` fails without the fix. The tester's script passed twice.

**Cost:** the first requests wait 0.5 s for their error if the log stays unwritable.
