# Bug 1205: a read had the gateway's clock as its `Date`

**Found by** two model testers, with a gateway that was 10 minutes fast: around an election, and in a sealed listing that waited 15 s. A mirror then skipped writes.

**Cause.** The gateway used its own clock when a replica sent no date, and when the response started before the page.

**Fix.** A replica asks the leader and repeats the read, or else sends the date of the last mutation. A gateway repeats the query for a replica of 0.9.0, and starts each listing with the last date that it has received.

**Test.** `test_read_beside_a_restart_of_the_catalog_has_no_date_from_the_gateway` and `listing_has_a_date_from_the_catalog_before_its_page`.
