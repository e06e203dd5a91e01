# Bug 623: the successor of a running leader does not join

**Found by** a model tester. After `catalog replace-host` of the leader, the new host stayed in `probing` for as long as the old one led.
Clients were served. A new host that starts before the command joins.

**Cause.** The command removes the old host from the map's addresses at once. Neither the new host's file nor the followers' probes
then name the leader's address.

**Open.** There was no time for a fix. A leader that the map no longer lists could hand over. The manual now gives the order that works.

**Expected failure:** `replacement_of_running_leader`.
