# Bug 45: a frozen follower keeps two others from rejoining

**Found by** a model tester (`catalog/frozen_follower_blocks_rejoin`). Two restarted followers stayed in `probing`, and nothing
committed.

**Cause.** The frozen replica answered probes from memory. It thus completed an active quorum, which could commit no fresh entry.

**Fix.** A replica whose log write has taken 5 s answers no probe. To the restart rule that is a lost message, so the rule is
unchanged.

**Test.** `two_followers_rejoin_beside_one_with_a_frozen_disk` fails without the fix. The script passes.
