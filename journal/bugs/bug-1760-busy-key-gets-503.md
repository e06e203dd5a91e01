# Bug 1760: concurrent writes of one versioned key got 503 without a stall

**Found by** a model tester. With 32 connections, 5% of the writes failed once the key exceeded 500 versions a second.

**Cause.** After `DatesExhausted` each write slept until the next second, and then took a new ticket with its old arrival. The first commit was then after the fences of the others.

**Fix.** The leader only suspends a ticket while its mutation commits, and resumes it at that refusal, and the gateway sends the mutation again with the same ticket and fence. Later tickets wait behind it.

| Option | Verdict |
|---|---|
| Keep the ticket only in the gateway | The leader closes it when it logs the mutation, so a write of the next second would pass it |
| Keep every ticket open until its outcome | Limits every key to one write per commit |
| Close the ticket, and open it again at the refusal | Built first. A model tester showed that a client's disconnect then released it too early, and it blocked the key for 5 s |
| Take the new ticket before the sleep | Fails for a write that waits in two seconds |

**Measured.** On a busy machine, 32 connections for 8 s, three runs each: 217, 129 and 5 refusals before, and none of 10,526 writes after. One earlier run under heavier load had 31 of 1,286.
With 128 Python threads there, 6 to 22% still failed, and 6 to 16% without versioning, which points to stalls of the gateway.

**Remains.** A later ticket can be logged in the next second before the refusal is applied. The refused write then takes a new ticket, and gets 503 only if it has by then waited for over 0.2 s,
which takes slow commits or about 500 waiting writes. A gateway that stops during the wait delays the key's writes for 5 s.

**Tests.** `mutation_that_waits_for_the_next_second_keeps_its_order`, `resumed_ticket_delays_later_ones_unless_it_was_released_or_has_expired`, `ticket_is_replaced_only_after_a_conflict_that_follows_a_date_wait`.
