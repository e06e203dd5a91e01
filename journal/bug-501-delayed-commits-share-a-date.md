# Bug 501: delayed versions shared a `Last-Modified` whose second had ended

**Found by** a model tester. Two operators paused for 2 s during two PUTs of one key. A client read the first version with a date that was 2 s old.
The second then committed with the same date, so `If-Modified-Since` got 304, and a download that resumed with `If-Unmodified-Since` joined both.

**Cause.** A version was dated at its last byte, but the catalog counts its age from its commit.

**Fix.** The gateway dates the version again just before it sends the commit.

**Test.** `version_is_dated_after_its_nodes_have_stored_it` fails without the fix. The tester's script now stops at its precondition, because the first version's date is 0 s old.

**Cost.** Salvage reports the time of the last byte, which precedes `Last-Modified` by the time that the nodes took.

**Open.** Both commits can also wait for a second after they were sent, as during an election, and a read can fall between them. The catalog cannot
see that wait: its time stops without a leader, so it is not comparable with a gateway's clock. Always requiring a later second would move a busy key
into the future, and a leader's wall clock in the log would let one fast replica do so ([bug 23](bug-023-clock-skew.md)). Neither was built. `If-Match` is not affected.
**Expected failure:** `versions_that_wait_for_the_catalog_do_not_share_a_second_that_has_ended`.
