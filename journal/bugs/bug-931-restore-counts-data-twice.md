# Bug 931: after a restore below level 5, a successor's data counted twice

**Found by** a model tester, in the unreleased fix of [bug 880](bug-880-revocation-ignores-used-bytes.md). A repeated replacement was refused on disks that were 60% full.

**Cause.** The exemption for such catalogs read `restored_unix_ms`, which is set only from level 5.

**Fix and test.** Those of [bug 930](bug-930-restore-refuses-replacement.md). The tester's script passes.
