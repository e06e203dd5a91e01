# A restore combined two histories if one host had missed the rollback

**Found by** a model tester: `restore-mixes-unmarked-history`. Four hosts were rolled back, and the fifth stayed down. A later restore
preferred its superseded history, and 20 acknowledged objects got 404.

**Cause.** Only a running archiver [marks](bug-280-rotation-deletes-lost-commits.md) its generations, so that host's counted as the new history.

**Fix.** A restore counts an archive without marks as diverged if it ends within the marked generations, or they end within it.

**Test.** `archive_of_a_host_that_missed_the_rollback_counts_as_diverged`.

**Result.** The test failed without the fix. With `--keep-archives` the script passes, 2 of 2; without it, it still fails.

**What the first fix left.** If the four archives are rolled back too, nothing is marked, and logs that do not overlap show no conflict. Terms and the catalog's
clock repeat after a rollback. The times in the names come from different hosts' clocks, and would let one fast clock select a stale archive.
A fix needs snapshots that identify their history, which is a change of format.

**Cost.** A restore that meets marks reads the logs several times.

A second model tester showed that the fix also misses a host that stopped several snapshot intervals before the others, because
rotation has removed the overlap.

**Second fix.** Each leader commits a random branch ID before any client's command, and snapshots list the last 1,024. A restore splits an
incarnation's generations into the histories that no other extends, and treats each as it treats an incarnation. The IDs also decide
whether an unmarked archive belongs to marked generations; before, a snapshot's last log ID did, which a rollback reuses.
A hash of each term's first entry would have needed no command, but two leaders after the same rollback can write the same entry.

**Test.** `unmarked_histories_are_distinguished_without_an_overlap_of_their_logs` fails if leaders start no branch. Both scripts pass.

**Costs.** Feature level 5; earlier archives open as before. One more commit per election, and up to 30 kB of state.
A restore reads each generation's log once more. `--accept-loss` still selects the most recent history by the hosts' clocks.

**Third fix.** Archives from before level 5 hold nothing that identifies their history, so a restore now combines their generations only if the
logs overlap, or one host wrote them in order. Others count as another history: the restore fails and names them.
`archives_without_branches_are_combined_only_if_their_logs_overlap` fails without the rule, and the script `restore_mixes_old_histories` passes.

At first a damaged generation joined every history. A model tester showed that it then gave a stale archive its date, and `--accept-loss` restored that one.
It now joins only the history that it links to, or else the most recent. The tester also showed that renamed generations in one directory
counted as one host's sequence, which now needs their dates. Undated histories then tied, so the greater index now decides among them. The same test covers all three.

**Cost.** An archive from before level 5 that is merely stale is refused too, until it is left out or the loss is accepted.
