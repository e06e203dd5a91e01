# Bug 833: a restore said that an intact backup file contains no backup

**Found by** a model tester, with `--from ARCHIVE --from FILE`.

**Cause.** With several paths, each was searched as a directory.

**Fix.** The error says that a file must be the only path. `file_beside_another_path_is_refused_with_the_cause` fails without it.

**Second fix.** A backup file inside a named directory was ignored, so a restore from a stale archive beside it succeeded without its commits. The restore now reads each such file's summary,
and fails with its name if the result lacks its commits. An unreadable file gives a warning. `restore_names_a_backup_file_in_its_directory_whose_commits_it_lacks` fails without this.

**Cost.** A backup of another cluster or of a lost history in such a directory needs `--accept-loss`, as its archive does. Files in a directory named `pending` are taken for the archiver's.
