# Bug 240: `status` misses the loss of a restore's last second

**Found by** a model tester (`restore-loss-unreported`). Two acknowledged objects were absent after a restore from current
archives, and `status` had no problem.

**Cause.** Only nodes reported commit indexes, and they list once a second, as often as the archive is written.

**Fix.** A client keeps a lower bound of its last acknowledged mutation's index. For superseded incarnations it reports that to
the leader, which compares it with the lineage.

**Test.** `status_reports_a_lost_write_that_only_its_gateway_has_seen` fails without the fix. The script passes.

**Costs.** The report needs feature level 4. A gateway forgot the bound at a restart, and the bound could miss a
last write that overlapped others.

`status_reports_the_commits_that_a_restore_lost_until_they_are_restored_or_accepted` then failed once: the gateway's report ended its wait before
any node had listed the restored catalog. It now counts only the nodes' reports, and writes an object in the incarnation that it loses.

**Second fix.** From level 5 the reply to a mutation has its [branch](bug-287-restore-mixes-unmarked-history.md) and an upper bound of its
index. The gateway writes its positions to a file before it responds, and reads them at its start.

**Test.** `restore_that_lacks_the_last_write_is_reported_after_a_restart_of_its_gateway` fails if the file is not read. The script
`restore_loss_gateway_restart` passes.

**Third fix.** The file was synced once a second, so a power loss of the gateway forgot that second. A mutation now waits for the fsync.
`lost_write_is_reported_after_a_power_loss_of_its_gateway` restores the content that was synced when the mutation returned, and fails without the fix.
Its first version restored the content from before the mutation, which no fsync could pass.

**Costs.** Each mutation waits for a write and one or two fsyncs, which concurrent ones share. It stops waiting after 100 ms for the write or 1 s for
the fsync, so that a hung disk stops no writes; the record then lags.

Requests a second for 4 KiB objects, in three alternating runs of 3 s on an idle 32-core virtual machine with one ext4 disk. The second
column includes every fix up to that commit; they were not measured separately.

| | 0.4.0 | 78bf73f |
|---|---|---|
| PUT, 1 client | 183, 190, 188 | 160, 172, 165 |
| PUT, 32 clients | 1,675, 1,677, 1,708 | 1,513, 1,585, 1,484 |
| GET, 1 client | 649, 659, 682 | 546, 534, 527 |
| GET, 32 clients | 6,094, 6,581, 6,708 | 5,482, 5,776, 5,647 |

With a gateway disk that took 200 ms per flush, a model tester's PUTs fell from 53 to 5 a second.
