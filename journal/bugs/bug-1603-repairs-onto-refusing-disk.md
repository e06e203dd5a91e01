# Bug 1603: a disk that reported space but refused writes fetched its backlog repeatedly

**Found by** a model, while it fixed the same waste for full disks.

**Cause.** The check before a repair used only the free blocks. A thin volume or a quota gives `ENOSPC` beside them.

**Fix.** After such an error the check fails until the probe of each second has succeeded. A repair that needs no more space than the record it replaces continues.

**Test.** `disk_that_refuses_writes_has_no_space_for_repairs_until_a_probe_succeeds`.
