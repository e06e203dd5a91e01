# Bug 20: a replica answered from wrong rows until its first scrub ended

**Found by** a model tester: `known/wrong_row_served_until_scrub_ends` and `known/lost_page_and_checksum_write_served`.
A leader with one wrong row answered 404 for a stored object, listed a key that nobody wrote, and acknowledged a
conditional PUT that the other four replicas refused.

**Cause.** Replicas compare an incrementally maintained hash, which a wrong row on the disk does not change. Only the end
of a scrub ties the hash to the rows, so the startup scrub of 65,000 rows verified none of a larger state.

**Fix** (`integrity/confirmation.rs`). Until its first scrub ends:

- A replica sends each query to every other voter too, and returns the first answer that two replicas give. Each answer
  is linearizable by itself. If concurrent commands make all differ, it asks again, for up to 4 s.
- A leader reports outcomes only after a majority has confirmed the hash that follows them, and otherwise `OutcomeUnknown`.

**Rejected.** No answer before a complete scrub is the smallest change, but after a power failure a full catalog would be
down for a cold scan of 42 to 70 GB. Comparing answers at one commit index needs a history of read views, which pins pages.

**Tests.** `query_does_not_return_an_unverified_row` and `command_that_the_majority_refuses_is_not_acknowledged` both fail without the fix.

**Cost.** During the first scrub of a state above 65,000 rows (at least four minutes for 33 million), each query to that
replica runs on five, and takes up to two more round trips between replicas. Each command of such a leader takes two
more. A model tester measured 1.3 to 4 times the usual latency. `RunQuery` is a new request between replicas. Earlier releases refuse it, so the first upgraded replica answers no
query until its scrub ends or a second is upgraded; clients use the others.

**Scripts.** `known/wrong_row_served_until_scrub_ends` passes. The set-up of `known/lost_page_and_checksum_write_served`
fails at times, so a model tester adapted it to revert only the page's own checksum: it showed in 4 of 4 runs on 48e8120,
and in none of 4 with the fix.

**A wrong guess.** I left the cluster map unconfirmed, since I expected a wrong one to end with the scrub. That tester
showed that gateways keep such a map after the replica's refill, because its version is right, and then refuse every PUT
with one operator down. A replica now sends its map only once a second has had the same checksum (`GetMapChecksum`;
`unverified_map_is_not_sent`). That test then failed in 3 of 10 runs, because the leader removed the voter that its wrong
map lacked. A change of the voters now needs the same confirmation, and the test is unchanged.

**Status** stayed unconfirmed at first. A second replica cannot compute it, because only the leader has the nodes' reports, and a
checksum of its tables changes with every commit. The leader now records the key ranges that a status or a page of affected objects
reads (`row_ranges.rs`), with the tables that it holds in memory. It hashes their stored rows, and follows that hash through later
commands, so it can compare at whatever index a second replica answers (`HashRows`). The state hash at that index covers a wrong row
that was overwritten meanwhile.

`status_does_not_come_from_an_unverified_row` fails without that. It used to accept any error, and now requires this refusal.
`status_is_served_beside_commands_before_the_first_scrub_ends` covers the common index.

The checks before a drain, a revocation or a replacement had the same gap, and now get the same confirmation.
`drain_is_not_decided_from_an_unverified_map` fails without it.

Each of these requests during the first scrub takes one more round trip. It is refused until the scrub ends if the leader has a wrong row, or if no
other replica runs release 0.5.0.

**An intermittent failure.** These tests made the damaged host the leader through a shorter election timeout, and under load another
won in 1 of 30 set-ups. It now has the longest log, so no other can be elected.
