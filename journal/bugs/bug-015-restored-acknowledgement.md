# A restored node kept its acknowledgement

**Found by:** model testers, with `store/in_place_restore_keeps_incarnation` and
`known/block_snapshot_keeps_acknowledgement`: a PUT got 200 with four projections, and one more loss destroyed it.

**Cause:** an acknowledgement counted for as long as the disk incarnation lasted, and nothing on a disk reveals its
rollback.

**Fix:** before each commit, nodes whose acknowledgement is over 20 ms old are asked again, until every segment has
five. An explicit denial drops the acknowledgement, and the catalog's refusal makes the gateway store the segment again.
An unreachable node keeps it, so restarts fail nothing; that case equals the loss of a disk just after the commit.

**Test:** `test_put_does_not_count_an_acknowledgement_that_a_restore_has_undone` fails on 0.3.0. Both scripts pass.

**A wrong guess:** the first limit was 100 ms. The test then failed once in about 30 runs, because an almost empty node stops, is restored
and starts in 72 ms. The test is unchanged.

**Cost:** one round trip to the nodes for an upload that takes over 20 ms, and a timeout if one of only five is silent.

**After the first fix,** a model tester restored a node during an upload and left it down at the commit. The node kept its
acknowledgement, so the PUT got 200 with four projections. That is not the loss of a disk after the commit: the projection
was gone before it. An old acknowledgement now counts towards the five only if its node confirms it. Otherwise the catalog
refuses the commit, and the gateway stores the segment again from the other four.
`old_acknowledgement_of_an_unreachable_node_does_not_count` fails without that, and the tester's script passes.

**Cost:** an upload during which two of a segment's owners are down in turn stores that segment again. It gets 503 if fewer
than four of its projections or five operators are reachable then.
