# Bug 1619: a keyring from before a rotation opened keys in the progress of lifecycle scans

**Found by** the fix of bug 1502, and shown by a model tester on catalog backups.

**Cause.** The progress has a plain object key, and was sealed under the hospital's first key.

**Fix.** It is sealed under the active key. A gateway that cannot open it repeats the scan.

**Test.** None in the suite, because no command prints that setting. The tester's script decrypts it.
