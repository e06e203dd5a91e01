# Bug 52: an image from before a refill acts as a second dead replica

**Found by** a model tester (`catalog/image_with_former_raft_id_blocks_restart`). With one host dead, four replicas stayed in
`probing`.

**Cause.** The image has its host's former Raft ID, so it is no witness, and one of the other three is discounted as
possibly old.

**A fix that was undone.** Release 0.4.0 took such an image for the one old disk that the rule tolerates, and discounted no
other. An image, a dead host and a second old disk had blocked until then, and could now lose commits.

**No safe fix exists.** Let host 4 have the image and host 3 be dead. In one run hosts 0 to 2 are current. In another, hosts 0, 3
and 4 commit one more entry, and host 0 is then rolled back. The four running replicas have the same disks in both, so a rule that
recovers from the first loses the entry in the second. The refilled disk is gone, so the image counts as a wiped disk.

**Tests.** `simulation_tolerates_an_old_disk_beside_an_image_from_before_a_refill` finds a conflicting commit with the rule of 0.4.0,
and `disk_with_another_raft_id_is_not_the_fourth_witness` fails with it. They replace the two tests of that rule.

**Cost.** The first report's case waits again for the fifth host or `confirm-disk`. The log now names the host that does not count.

**A documented limit.** `image_before_refill` asserts that the catalog waits, and that it recovers after `confirm-disk`. The lease does not
change that: the entry may be unsettled, so no head would reveal its loss.
