# Bug 580: a write spent its attempts on an outdated cluster map

**Found by** CI on an idle machine: `write_survives_the_replacement_of_one_of_its_five_operators` failed with "node 1.0 does not own group 96".
Runs under load had always passed.

**Cause.** A node can receive a map before a gateway does, and then denies the projections of the groups that it has lost. If another owner
is down, the segment loses its quorum. Its four attempts took a few milliseconds, and all used the same map, so the PUT got 503 although the new
map had five usable owners. A gateway with a long link to the catalog has that window for the whole delay.

**Fix.** A segment that loses its quorum after a denial asks the catalog for the current map version, and waits for that map, before the next attempt.
A failure of that query is ignored. Other failures do not ask the catalog, so that an election does not delay their retries.

**Test.** `write_waits_for_the_map_in_which_a_node_has_lost_its_group` holds the catalog's replies back in a proxy. Without the fix it gives the same message.
