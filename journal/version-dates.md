# A version has two dates

**Problem.** A version had one date, in whole seconds, which advanced whenever it became current again. That is right for conditions and mirrors
([versions](versions.md), [listings](listing-dates.md)), and wrong for everything that selects a version by time. A model tester found that
`object restore --to` a listed date restored the preceding draft, that rclone exported 2 of 5 versions of one second, and that after an undeletion
`rclone --s3-version-at` and `mc --rewind` omitted files or returned drafts. All exited with 0.

**Choice.** ListObjectVersions shows the date of the write, in milliseconds. Everything else keeps the date since which the version is current, in
seconds, so the objections to milliseconds, which concern `aws s3 sync` and ListObjects, do not apply. No row changes: the date of the write is the
start of the first period, which a version never loses. So the fix also covers old data, and needs no feature level.

`--to` without a fraction includes its whole second, because `Last-Modified` has none. Skipping each key that changed within that second would never
be silently wrong, but would refuse every date that HEAD reports.

## A restored version

Both clients take a key's first listed entry whose date is not after the requested time. So one entry answers one interval, and a restored version was
current in two. With A written at t1, overwritten or deleted at t2, and restored at t3:

| Listing | t1 to t2 | t2 to t3 | After t3 | Verdict |
|---|---|---|---|---|
| A first, dated t3 (0.9.0) | **Nothing, or a draft** | Right | Right | Wrong for the time that the user has just restored |
| In the order of the writes | Right | Right | **The damaged version** | Wrong until the next write, and the current version is not first |
| **A first, dated t1** | Right | **A** | Right | Chosen. S3 answers the same after the removal of the newer versions |
| A twice, with one ID | Right | Right | Right | A tool that removes noncurrent versions by ID would remove the current one |
| A twice, with two IDs | Right | Right | Right | Not built. Two versions would share segments, which locks, erasure and lifecycle assume never happens |

The cost is that the latest version need not have the latest date, and that the second column is wrong where 0.9.0 was right.
`test_rclone_selects_a_version_that_a_restore_has_undone` shows it.

The chosen row was not enough for rclone. Its SDK separates delete markers from versions, and it merges them again by date, so the undone marker of t2
came first and hid A at every later time.

| Option | Verdict |
|---|---|
| List t3 if the restore has undone a marker | Keeps the bug for the main use of a restore, a mass deletion |
| Remove such markers | A restore to the time of a marker would need its period, which is kept for only 30 days |
| Omit them | A tool that empties a bucket in one pass would leave them |
| **List them a millisecond before A** | Chosen. Only that date of a noncurrent marker is false, and HEAD has the true one. rclone merges each page by itself, so the gateway needs no state |
