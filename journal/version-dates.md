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

## One date per version

Concurrent writes of a key can commit in one millisecond, and rclone names old versions by their dates. From feature level 10, a version in a bucket with
versioning is dated at least 2 ms after its predecessor. The millisecond between them is for an undone delete marker: with a spacing of 1 ms, a model tester's marker
took the date of the preceding version, and hid it. The first design never advanced the second, so the versions of its last millisecond shared that.

| Option at the end of a second | Verdict |
|---|---|
| Advance the second | A busy key runs ahead without bound. Delaying the acknowledgement bounds that, but a read still sees a `Last-Modified` after its `Date`, and the bounds of lost dates below would miss such a version |
| Date earlier within the second | `--to` a time before the request would select it |
| One mutation of a key per log entry | Limits a key to the rate of commits, in every bucket |
| **Refuse the mutation, and let the gateway send it again in the next second** | Chosen. No date is in a future second |

The cost is that a key gets at most 500 versions a second. A write that waits [keeps its ticket](bugs/bug-1760-busy-key-gets-503.md).
A key that is already dated ahead, after a step of the clocks, advances its second instead, because its wait could last a day.

## Dates that confirm nothing

A date condition assumes that the catalog knows every version that the client may have seen. That fails after a restore or a rollback, and in a bucket that
replaces one with other stored keys. `query/ambiguous_dates.rs` decides all three at the lookup.

| Option after a loss | Verdict |
|---|---|
| Date all versions again | Rewrites every row, restarts every lifecycle age, and makes every mirror copy everything |
| Refuse only dates after the last surviving commit | Exact, but needs a list of all losses, which old levels lack |
| **Refuse dates between the version's and the last loss** | Chosen. It needs no new state, and the last loss covers all earlier ones. A client that sends `Last-Modified` keeps its 304. One that sends the time of its download downloads once more |

Two bounds need level 10. A lost version may share the second of the last surviving mutation, so each branch stores that second. The range ends at the first
mutation after the loss, and is open until then. The first attempt ended it at the restore command, although the old catalog can serve until it is fenced. The second
used the leader's wall clock at that fence, and a model tester got 304 again by restoring on the one host whose clock was 10 minutes slow. Only a mutation has a
date on which a majority agrees. A rollback counts only once a gateway has reported it, and
only for that hospital.

## Check at the commit

A search for other conditions that a gateway or a command checked before its commit:

| Condition | Result |
|---|---|
| Versioning is enabled, for a restore's marker | [Bug 1260](bugs/bug-1260-restore-replaces-null-versions.md) |
| The existing bucket has the options of a creation | [Bug 1265](bugs/bug-1265-creation-reports-absent-bucket.md) |
| The bucket that a write key deletes is plain | [Bug 1266](bugs/bug-1266-write-key-deletes-sealed-successor.md) |
| A queued write is meant for this bucket | [Bug 1267](bugs/bug-1267-queued-write-reaches-next-bucket.md) |
| The bucket has Object Lock; a version or its tags are unchanged; a setting's revision; a lifecycle rule's conditions | Already checked at the commit |
| The bucket exists and the quota has room, before a large upload | Only early refusals; the catalog checks both again |
