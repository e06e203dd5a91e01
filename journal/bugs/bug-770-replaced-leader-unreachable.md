# Bug 770: processes could not reach a leader whose host had been replaced

**Found by** a model tester. After `catalog replace-host` of the leader and the documented update of `catalog_addresses`, `status` failed and a restarted node
was not ready, while the new host had not started.

**Cause.** As in bug 623, the old host left the map at once and kept leading. Neither the map nor the files had its address.

**Fix.** A leader that the map does not list hands over to a listed voter. It checks that every four election timeouts, so it still serves in between if no other can lead.

**Test.** `replaced_leader_hands_over_before_its_successor_starts` times out without the fix. The tester's script passes without its precondition that the leader stays.

**Cost.** One election, which the new host's promotion would have caused later.
