# Bug 870: overlapping log files shorten a restore, or join two histories

**Found by** a model tester, as a regression of bug 640's second fix. A host was rolled back with its archive, and a copy that was updated without deletions kept a log file that starts inside another.
A restore from it exited with 0, and lacked 15 buckets or replayed the other history's tail.

**Cause.** A lookup took the last file that starts at or before the index, and nothing checked where the replay ended. A new file with a random name at each restart made such overlaps likely.

**Fix.** The scan skips a file that starts inside its predecessor, and a restore fails if its replay ends elsewhere than expected. The salt follows from the generation's name, and a restart starts no file.

**Test.** `stale_file_inside_another_hides_and_adds_no_entry` fails without the fix. The script passes in both modes.
