# Bug 1243: an erasure destroyed the parts of a locked object whose completion was lost

**Found by** a model tester. After a rollback had lost a completion, `object erase --immediate` aborted the revived upload and erased its parts. With the gateway revoked, a receipt
waited without end for the grace period of such parts.

**Cause.** An erasure in a locked bucket omits only unknown segments. These were `Retained`: in a grace period that awaited a report, or without a row under an open lease.

**Fix.** From level 10 they have the row `Unknown`.

**Tests.** `discarded_part_is_unknown_until_every_gateway_has_confirmed_the_election`, `discarded_part_of_an_open_lease_from_before_a_rollback_is_unknown`.

**Cost.** A part from before an election that is aborted before every gateway has reported is `kept_for_salvage` for its grace period, and no quota counts it.
