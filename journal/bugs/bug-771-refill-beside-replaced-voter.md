# Bug 771: a corrupt replica did not refill beside a replaced leader

**Found by** a model tester. After `catalog replace-host` of the leader, a corrupt follower with updated `catalog_addresses` waited for a quorum.

**Cause.** The wait before a refill has its own probes, which ignored the voters' addresses that the fix of bug 623 added.

**Fix.** They use those addresses too. The [handover](bug-770-replaced-leader-unreachable.md) alone would not help if the quorum needs the replaced host.

**Test.** `corrupt_replica_counts_a_replaced_voter_whose_address_it_lacks` times out without the fix. The tester's script passes.
