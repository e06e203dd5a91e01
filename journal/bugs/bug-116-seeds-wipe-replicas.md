# Bug 116: the real seeds wiped a replica that should have refilled itself

**Found by** a model that read the history of the tests.

**Cause.** A replica with a damaged `replica` file or a truncated state file exited at every start
([bug 44](bug-044-damaged-replica-files.md)). The seeds emptied its directory after repeated exits, and passed.

**Fix.** Release 0.4.0 refills such a directory, and the seeds no longer empty it.

**Test.** A seed fails with "did not refill its data directory" or "instead of refilling".
