# Bug 540: `catalog replace-host` was refused during an election

**Found by** a model, as a lead. With the leader paused repeatedly, some replacements failed with "only 0 of 5 catalog hosts would be voting".

**Cause.** The leader waits one election timeout for the voters' heartbeats. It took them all for silent if it was paused or deposed
during that wait, and its refusal is final. The check before a revocation of a host shares that code.

**Fix.** The wait counts polls instead of time, and the leader confirms its quorum again after it. A deposed one returns an error
that the client retries. The second confirmation alone left the case of a pause without an election.

**Test.** `leader_that_is_paused_during_a_replacement_takes_no_voter_for_silent` fails without the fix.

**Cost.** One more round trip for those two commands.
