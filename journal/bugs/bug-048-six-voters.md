# Bug 48: two pending replacements give six voters

**Found by** a model tester (`catalog/second_replacement_enlarges_quorum`). One restart then ended service.

**Cause.** No replaced host left until every new one voted.

**Fix.** Each new voter replaces one host that has left the map, first one that is down.

**Test.** `first_of_two_new_hosts_replaces_the_voter_that_is_down` fails without the fix. The script passes.

**Second fix.** With both former hosts up, the one with the higher number lost its vote, whichever had been replaced. The administrator
then switched off a voter. From level 5 the map stores each host's successor, which decides between hosts that are up.
`first_of_two_new_hosts_takes_the_vote_of_its_predecessor` fails without that. The cost is one optional field in the map.
