# Bug 623: the successor of a running leader does not join

**Found by** a model tester. After `catalog replace-host` of the leader, the new host stayed in `probing` for as long as the old one led.
Clients were served. A new host that starts before the command joins.

**Cause.** The command removes the old host from the map's addresses at once. Neither the new host's file nor the followers' probes
then name the leader's address.

**Fix.** A probe's reply also has the addresses of the voters, and the prober adds those that it lacks. The field is optional, so the new host
needs one follower of release 0.5.0. A first attempt added them to the reply's `addresses`, but that field also counts the hosts for
the majority of a restored catalog. A handover by a leader that has left the map was the other option, and changes more.

**Test.** `successor_of_the_running_leader_joins_without_its_address`, which times out without the fix.
