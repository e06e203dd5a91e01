# Bug 49: an election during a replacement ends writes

**Found by** a model tester (`catalog/pending_host_blocks_new_leader`). Three healthy voters of four listed hosts accepted no
command.

**Cause.** The guard that keeps a restored catalog from acknowledging on too few disks ran at every election.

**Fix.** It applies only until the restored catalog's first command.

**Test.** `leader_that_is_elected_during_a_replacement_accepts_commands` fails without the fix. The script passes.
