# One bad sector made a restore discard an archive's whole log

**Found by** a tester, a model. With one unreadable sector near the log's end, `--accept-loss` restored no entry, and 300 of 300 objects were lost.

**Cause.** A read error failed the scan of all the generation's log files.

**Fix.** The scan keeps the bytes before the error, and reports the rest of that file, or the end marker, as damage. For a replica's own log it stays an I/O error.

**Test.** `read_error_loses_only_the_entries_that_it_hides` fails without the fix. Only the tester's script covers an error in the middle of a file; it now loses 4 of 300, as with a zeroed sector.
