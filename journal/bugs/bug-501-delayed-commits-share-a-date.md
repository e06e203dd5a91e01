# Bug 501: delayed versions shared a `Last-Modified` whose second had ended

**Found by** a model tester. Two operators paused for 2 s during two PUTs of one key. A client read the first version with a date that was 2 s old.
The second then committed with the same date, so `If-Modified-Since` got 304, and a download that resumed with `If-Unmodified-Since` joined both.

**Cause.** A version was dated at its last byte, but the catalog counts its age from its commit.

**Fix.** The gateway dates the version again just before it sends the commit.

**Test.** `version_is_dated_after_its_nodes_have_stored_it` fails without the fix. The tester's script now stops at its precondition, because the first version's date is 0 s old.

**Cost.** Salvage reports the time of the last byte, which precedes `Last-Modified` by the time that the nodes took.

**Second fix.** Both commits can also wait after they were sent, and a read can fall between them. Always requiring a later second would move a busy key
into the future. Instead, from feature level 5, the catalog marks a shared date as weak unless it can show that the commits were sequential and
of one leader. A date condition treats a weak date as changed. A comparison with the leader's clock caused [bug 775](bug-775-clock-offset-weak-date.md), and was removed.

**Tests.** `date_of_overlapping_commits_is_weak_for_all_versions_of_their_second`, which fails without the fix, and
`test_date_conditions_do_not_confirm_a_date_that_overlapping_writes_share`. Two scripts with slow catalog disks did not show this trigger on unfixed processes.

**Cost.** About 6 bytes per object and delete marker. Until its next overwrite, an object with a weak date gives 200 and 412 for its own `Last-Modified`.

**Third fix.** Two sequential writes of one second still gave a stale 304, and let a resumed download join both versions. From feature level 6 the
catalog marks every shared date. `If-Modified-Since` treats it as changed, and so does `If-Unmodified-Since` with a range or `partNumber`.

**Tests.** `sequential_versions_of_one_second_have_a_shared_date_from_level_6`, and `test_shared_dates.py`, whose four `confirms_no` cases fail on 0.5.0.

**Cost.** Until its next overwrite, such an object is sent again to a cache that revalidates by date, and a download that resumes by date must start over.

**Open.** `If-Unmodified-Since` with the first version's date accepts a read or copy of the whole second one. That returns the latest version, and no mix.
The holders of both versions send the same request, so an exact answer needs different dates:

| Rejected | Why |
|---|---|
| 412 for the whole object too | PUT, PUT, HEAD and a conditional GET would fail for as long as the version exists, as in [bug 775](bug-775-clock-offset-weak-date.md) |
| Date the second version in the next second | A busy key moves into the future, and `aws s3 sync` [skips changes](bug-023-clock-skew.md) of a key with a future date |
| Delay its commit until the next second | One write per key and second |

**Expected failure:** `test_sequential_versions_have_different_dates`.
