# Abandoned writes undid newer tags, parts and buckets

**Found by:** a model tester, with `history/abandoned_write_undoes_tags_and_parts`. A reading of the code added the
abort, the completion and the settings.

**Cause:** a mutation was compared only with the row that it replaced, not with what else it discarded. A repeated
CreateBucket and the removal of a setting left no row at all.

**Fix:** from feature level 4, `Conflict` refuses a write or deletion of a key with newer tags; an abort, a completion
or a DeleteBucket that would discard a newer part; a DeleteBucket after a newer upload, setting or CreateBucket; and a
setting after a newer removal. The last two leave markers. A copy onto itself that replaces the tags no longer retries
over changed ones.

**Test:** the four `stalled_*` tests of the state machine, which also show the old outcome at level 3, and
`test_abandoned_write_does_not_undo_newer_tags`, which fails on 0.3.0. The script passes.

**Cost:** a new kind of marker. An abort that races with parts can get 503. The bug remains until `upgrade finalize`:
see [leads-ordering.md](../leads-ordering.md).

**After the first fix,** a model tester found two faults. Beside a tagging loop, 96% of plain PUTs got 409, because a
second attempt stores a segment between its position and its commit. Tags now have their own refusal, after which only
the commit is repeated, with a later `tags_index`, until the deadline; a PUT that meets tags from after its deadline
gets 503. And a copy onto itself kept the tags but not their order, which it now does. Tests:
`overwrites_succeed_while_the_tags_change_continually` and
`tags_keep_their_order_in_a_replacement_and_yield_to_a_later_tags_index`. Both of the tester's scripts pass.

**A regression of this fix:** a model tester found that with a round trip of 20 ms to the catalog, a loop of 40
to 100 tag changes a second fails nearly every write of its key with 503: 74 of 75 PUTs without retries, and 4 of 4 with
boto3's. 0.3.0 serves them, and without the latency 2 of 255 fail. The load average was 150 to 200. Only about two
commits fit before the deadline. Tags from after it may have been sent after the write was abandoned, so discarding them
would bring this bug back.

**Its fix** makes the tags wait instead. From feature level 5, `TagsConflict` locks them for 2 s or until the next version, so the
gateway's next commit, or else the SDK's retry, meets no newer ones. Keeping the newer tags on the new version was rejected, because they
describe the old one. `tags_that_refuse_a_write_are_locked_until_its_retry_or_a_timeout` shows both levels, and the tester's script passes.
A change of tags can now take 2 s. A write whose first commit comes after its deadline still gets one 503, and an upload whose retry takes over
2 s can get it again.
