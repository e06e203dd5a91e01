# Bug 11: an abandoned restore serves stale reads

**Found by** a model tester (`restore/abandoned_restore_serves_stale_reads`). A host with a restore that was repeated elsewhere returned,
and served overwritten versions. Reading the code suggested that it would also supply `catalog backup`.

**Cause.** A restore creates a Raft group with one voter, which is its own quorum.

**Fix.** Until a restored catalog has its first command, it answers reads and backups, and is ready, only if a majority of the hosts votes.
The condition on the first command keeps the rule away from later membership changes (bug 49).

**Test,** seen to fail without the fix: `abandoned_restore_answers_nothing_and_gains_no_replica`. The script passes.
`backup_restores_into_a_new_incarnation` expected reads from one voter; it now expects none, and reads but no command from three.

**Cost.** After a restore, reads wait for three of five replicas.

**Cost, found by a model tester.** If the old replicas return before they are emptied, an intended restore counts as abandoned
until its replica restarts. That state prevents a capture of emptied replicas, so it stays, and the error names the restart.

**Second fix.** The replica now resumes once every other host answers and none has another group's data, which leaves nothing to capture.
`restore_that_has_met_the_old_quorum_resumes_once_the_other_hosts_are_empty` fails without it.

**Third fix.** That still took a restart while a host was down. A majority of such hosts now suffices, because the other group has then lost its quorum's disks.
The test is `restore_that_has_met_the_old_quorum_resumes_while_a_host_is_down`.
