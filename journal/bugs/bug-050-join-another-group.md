# Bug 50: an empty replica mixes the probes of several Raft groups

**Found by** a model tester (`restore/old_leader_blocks_restored_catalog`). Empty replicas asked the old leader, which had no quorum, and never
joined the restored catalog. Reading the code suggested that a wiped replica could likewise join an abandoned restore.

**Cause.** The replica took the leader with the greatest log ID among the first replies, whatever their groups.

**Fix.** It awaits all probes, and `select_group` evaluates each group alone. It joins if exactly one has an active quorum and lists its host.
A group that most hosts have not joined counts only if a majority of the hosts is empty or belongs to it. Without that
condition an abandoned restore would block every refill, and capture a wiped replica while the real catalog restarts.

**Tests:** `empty_replicas_join_a_restore_beside_the_old_leader`, `abandoned_restore_answers_nothing_and_gains_no_replica`, and in the restart
simulation `empty_replica_joins_a_restore_only_with_a_majority_of_the_hosts`. The first two fail without the fix. The script passes.

**Cost.** While a host is silent, each probe round of an empty replica takes `election_timeout`. The first join after a restore needs three running hosts.

**Second attempt.** A model tester (`abandoned-restore-captures-refills`) showed that two emptied replicas made a majority with an abandoned
restore, which then served stale reads. Now nobody joins a new restore while two hosts answer with another group's data, and a restore that sees
most hosts active elsewhere admits nobody until it restarts. The last two tests above cover these rules. That left one case: an abandoned
restore that has not seen the real quorum since its start, with two empty hosts and a third one down, looks exactly like an intended restore.

**Third attempt.** A new restore's probe lists its ancestors. Nobody joins it while a host answers from another restored group that a majority
has joined and that is no ancestor, as when the restore was repeated elsewhere. `restore_gains_no_replica_beside_a_restore_that_it_does_not_supersede`
fails without the rule. An intended restore from before an earlier one now waits until that one's replicas are stopped or emptied.

**Fourth attempt.** An ancestor's replica does differ from one beside an intended restore: its catalog has committed since the restore. Each replica notes when
it last applied an entry while active, keeps that in `last-commit-ID`, and reports it. Nobody joins a restore that is older.
`abandoned_restore_gains_no_replica_of_its_ancestor` failed before, and `restarted_replica_of_the_ancestor_blocks_a_restore_until_it_stops` covers a restart.
A resumed process applies old entries, so it notes nothing for 2 s. An intended restore now waits for such a replica to stop, and the log names it.

**Fifth attempt.** If no replica of the real catalog answers, every disk and message equals that
of an intended restore on three hosts, which must succeed. Only the administrator's intent differs:

- A: the catalog runs on hosts 1 to 4 after a restore on the stopped host 0. Hosts 1 and 2 are emptied, 3 and 4 go down, and 0 starts.
- B: hosts 3 and 4 are destroyed, the administrator restores on host 0, empties 1 and 2, and starts the three.

Hosts 0 to 2 have the same disks, and hear only each other. Whatever makes them serve in B does so in A. Nodes and gateways cannot decide it either: in both they
have seen commits that the backup lacks. Only the time of those commits against that of the restore could differ, and not even that if the old quorum ran on during B's restore.
So the restored replica now admits nobody while two hosts are down or have other data, unless an administrator has run `catalog confirm-disk` for its process.
`abandoned_restore_gains_no_replica_while_two_hosts_are_down` fails without the rule. No message changes, and it applies once the restored host runs 0.6.0.

**Cost.** B's reads need that command; its writes needed a fourth host before too. With three emptied hosts an abandoned restore still serves. The real catalog has then lost four of its five disks,
which takes a restore in any case, and `status` reports the commits that this one lacks.
Expected failure: `abandoned_restore_beside_three_empty_hosts_serves_no_stale_read`. Those four hosts have the disks and messages of an intended restore,
so only a confirmation of every restore without its fifth host could prevent it.
