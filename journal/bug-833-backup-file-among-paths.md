# Bug 833: a restore said that an intact backup file contains no backup

**Found by** a model tester, with `--from ARCHIVE --from FILE`.

**Cause.** With several paths, each was searched as a directory.

**Fix.** The error says that a file must be the only path. `file_beside_another_path_is_refused_with_the_cause` fails without it.

**Unchanged.** A backup file inside a named directory is no source, which the manual now says. Refusing such a directory would stop restores that work today,
and `status` reports the commits that a stale archive lacks.
