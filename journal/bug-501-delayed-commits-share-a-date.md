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

**Open.** Two sequential writes of one second keep a date that satisfies conditions, also if the second commit stalls after the leader has proposed it.
Marking every shared date would end that, but then a plain PUT, PUT, HEAD and GET with `If-Unmodified-Since` would get 412 for as long as the version exists.
**Expected failure:** `sequential_versions_of_one_second_differ_for_date_conditions`.
