# Bug 1312: the descriptor test took over 120 s, and no longer reached the store

**Found by** CI's durations: `nodes_without_descriptors_*` had taken 3 s.

**Cause.** The test was wrong. It connected the gateway by a deletion, but small uploads now have a connection of their own. The nodes
could not accept that one, so each of ten PUTs failed after four timeouts of 3 s, and none was refused by a store.

**Fix.** An upload opens the connection before the limit is set. It also opens one group's extent, so the refused objects have eight segments.

**Test.** Each refusal must now name the lack of descriptors. The test takes 5 s.
