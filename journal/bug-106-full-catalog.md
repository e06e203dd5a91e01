# Bug 106: a full catalog refuses deletions

**Found by** a model that read the manual.

**Cause.** Admission counts the file system's free space, and not the state file's reusable pages.

**Open.** There was no time for a fix. On file systems of 64 MiB, 4,512 objects were still undeleted after 40 s of attempts.

**Expected failure:** `full_catalog`.

**A second look built no fix either.** redb reports its free pages only through `stats`, which walks every tree inside the write transaction, so
admission cannot poll it. By calculation, a deletion's charge of 32 KiB per key admits about 50 keys a second at the threshold of that file system, so part
of the symptom may be a rate limit. A lower charge was not tried, because it is what keeps the log writable. The script did not finish filling the catalog within 200 s
on a busy machine, nor within 100 s on a quieter one.

**Measured later.** The case now fills the disks with a padding file, and takes 30 s. There are two faults:

- Deletions are limited in rate. At 1 MiB below the reserve, with a state file of 26 MiB, 1,600 of 5,000 objects were deleted in 40 s.
- After every object is deleted, uploads are still refused, because the state file keeps its size. The case shows this one.

An attempt at the second counts the bytes by which the rows are below their peak toward the reserve. It adds a table to the state file, and was
not tested enough to be included.
