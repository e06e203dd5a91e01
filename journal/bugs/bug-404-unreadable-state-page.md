# Bug 404: a bad sector under a row ended every run of a replica

**Found by** a model tester as a lead, and reproduced with an unreadable sector under an object's row. The replica exited 0.2 s after each start, and never refilled.

**Cause.** [Bug 335](bug-335-replica-bad-sector.md) covers only the pages that opening the file reads. A later `EIO` left no marker, unless the device scrub met it.

**Fix.** A replica that stops after `EIO` on a page marks its directory as corrupt, so the next start refills it under the usual rules.

**Test.** `unreadable_page_is_a_media_fault`.

**Cost.** A transient `EIO` on a running replica's page causes a refill, as it does in the device scrub.
