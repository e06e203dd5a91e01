# Bug 10: an old quorum serves and deletes after a restore

**Found by** a model tester (`restore/old_quorum_serves_after_restore`, `restore/old_quorum_deletes_live_projections`).
Three replicas that were paused during a restore resumed. Gateways served their state, and nodes erased objects on their verdicts.

**Cause.** Any self-consistent Raft group counted as the catalog. Requests and verdicts named no incarnation.

**Fix.** Two independent rules.

- The map stream names the incarnation's ancestors. A process adds those, and every incarnation that it has left, to its durable
  revocations. Queries and commands carry that set, and a replica of such an incarnation refuses them. Other requests follow one
  such query to the same host. "Left" alone is wrong: a new process that met the old quorum second would fence the real catalog.
- A replica probes its voters' hosts twice a second, and stops answering once one serves a restored group that is not its ancestor.
  This protects the administrator's commands, older releases, and processes that were down during the restore.

The way back from a mistaken restore is a backup of the old catalog and another restore. The first test covers it.

**Tests,** each seen to fail without the fix: `new_client_refuses_an_ancestor_until_that_is_restored_again`,
`client_refuses_an_earlier_restore_of_the_same_backup`, `old_quorum_stops_answering_when_it_finds_the_restored_catalog`. Both scripts pass.

**Remaining.** If the old quorum reaches no host of the restored catalog, or in the moment before its first probe, a process that has never
seen the restored catalog still uses it; nothing that either can see tells them otherwise. In that case a new process can also
prefer the older of two restores of one backup. Old replicas of 0.2 and 0.3 ignore the set.

**Costs.** Optional fields in two requests, the map update and the safety records; older releases skip them. Eight more probes a second
per replica. Moving the old directories back no longer undoes a restore that has served.

**Second attempt.** A model tester (`revoked-old-quorum`) showed that revoking the old hosts, as the runbook advised, disabled the second
rule: a revoked replica gets no probe reply. That refusal now counts too. `old_quorum_stops_answering_when_the_restored_catalog_has_revoked_it`
fails without the change.

**A second regression.** A model tester showed that `revoke key` gives the same refusal, so a replica stayed out of service after
it had loaded a new key. It now resumes once the refusing host answers its new credentials from the same group
(`replica_with_a_revoked_key_resumes_under_a_new_one`, which failed before).

**Third fix.** The nodes know of the restore even where the old replicas do not. A gateway asks one node of each slot before its first answer
and then every second, and refuses its map's incarnation for good if four have left it. Three would let a tolerated coalition disable a gateway.
`gateway_that_missed_a_restore_refuses_the_old_quorum` gets 404 from release 0.4.0, and the script that showed it passes.
It costs level 5, six requests per gateway and second, and up to 1 s at a gateway's start while nodes are silent.

**Fourth fix.** A gateway that reaches only the old quorum sees what it sees when two replicas and the nodes are down, so it now refuses both: it answers only
if three operators have denied a restore in the last 60 s. `test_gateway_answers_only_after_three_operators_have_confirmed_its_catalog` fails without that, and
the script gets 503 instead of 404. It costs listings, HEAD and deletions while four operators are unreachable; GET and PUT fail then anyway.
A running gateway needs up to a second to learn of a restore, or 60 s if it is cut off. Commands such as `access-key revoke` do not wait.
At first the check also held back the access keys and readiness, which failed `restored_catalog_gets_every_revocation_back`. It now applies to each request,
except one with a revoked key. A model tester also showed 503 for a GET that previous owners could serve, so those are asked too
(`previous_owners_of_the_slot_are_asked`). And on a link with a round trip of 1.6 s no check succeeded, so a second one now waits 20 s for replies
while the short ones fail (`slow_replies_keep_the_incarnation_confirmed`).

**Fifth fix.** A node that reached only the old quorum ended the grace periods that began after the backup. It now deletes dead projections only if nodes of three
other operators have denied a restore in the last 10 s. Two would let three isolated operators confirm each other, which loses the object.
`dead_projection_stays_until_three_other_operators_confirm_the_incarnation` fails without the rule. It costs level 5, five requests per 10 s of deletions,
and all collection while three operators are unreachable; a sweep follows their return. A release is not checked, because the new owner has confirmed its copy.

**Still open** (`isolated_old_quorum`): nodes of four operators share the old quorum's partition. Take history A, with no restore: two replicas and two operators are down.
In history B they are cut off instead, and the administrator restores a backup on their side. No message crosses the partition, so the three replicas and four operators
receive the same in both. If they ever free a deleted object in A, they do in B. Requiring all replicas and operators stops collection at every fault, and is still not safe:
a restore needs only a backup file and new hosts, and no old process can see it until a message arrives. The restored catalog serves no read in B, and `grace_period` is the time to notice that.

**Sixth fix.** That argument covers only a total partition. A model tester showed four operators deleting although they reached two that knew of the restore. Such a reply is now a veto, which the node remembers.
It has no proof: a restore runs on a catalog host, without the administrator's key. So `status` names the witness, its revocation ends the veto, and one operator alone has 7 days. Two have no limit.
`dead_projection_stays_while_one_operator_reports_a_restore` and `two_slow_witnesses_veto_deletions_until_they_deny_the_restore` fail without the veto.
While an operator is silent, the check delays reconciliation by 1 s in 10, and by 10 s once in 2 minutes.
A node does not hear a witness if another node of that operator denies the restore first, and forgets it at a restart. Asking all of 1,000 nodes would connect every pair.
