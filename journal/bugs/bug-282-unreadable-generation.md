# One unreadable file stopped an archive for good

**Found by** a model tester: `unreadable-generation-stops-archive`.

**Cause.** An I/O error while the latest generation was resumed ended each pass before a new generation could start.

**Fix.** After such an error the archiver attempts both again. A failed removal of old generations no longer closes the current one.

**Test.** `unreadable_generation_stops_neither_the_archive_nor_a_restore`.

**Result.** The test failed without the fix. With it, the test and the script pass.

**Cost.** A transient error at the start can cause a snapshot.
