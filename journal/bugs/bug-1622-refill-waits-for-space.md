# Bug 1622: a corrupt replica with less than twice its state free never refilled

**Found by** a tester, a model, as [bug 53](bug-053-refill-space.md), which added only a warning.

**Cause.** A refill held three copies at once: the retired files, the export and the new state file.

**Fix.** Two changes leave one.

- The import frees each MiB of the export that it has read. That applies to every snapshot.
- If less than twice the retired state is free, the replica receives the first snapshot without storing it, deletes the retired files, and has the leader repeat it.

A refill also no longer applies the minimum size of a new replica's file system, which it checked after retiring the files.

**Why the files are not the only right copy (I18).** The replica deletes them only if all of these hold.

1. Before it retired them, the others had an active quorum, whose history had not replaced its last applied entry.
2. A quorum without it has committed a fresh entry since, or the restart rule would refuse the snapshot. That quorum has every earlier commit.
3. The export was complete. The leader ends it only if it has read every row, and the rows have its state hash.
4. Before and after the export, the leader had a quorum, a majority of all voters had confirmed its state hash, and a majority of the hosts voted. The last excludes an abandoned restore.

An ordinary refill deletes the files on the same evidence, and its own new copy. So the difference is the duration of one transfer, with four right copies and no damaged fifth.

| Option | Result |
|---|---|
| Delete the files once the others have a quorum | A state hash is maintained incrementally, so it does not show that any replica can still read its rows. Not built |
| Delete them after an export, without freeing the export | The import failed with `ENOSPC` in the second test below |
| Import from the stream | openraft treats a failed installation as fatal, and a broken connection must not be. Not built |

**Tests.** `refill_does_not_fit` was the expected failure. `refill_deletes_old_files_early_only_after_a_complete_export` (long) also breaks the transfers first, and fails if that deletes the files.

**Cost.** Such a refill transfers the state twice.

**Open.** A replica that is intact but needs a snapshot keeps its state until the new one is complete, so it needs the state's size free. So does a refill on a file system
without holes. The warning in `status` stays for those.
