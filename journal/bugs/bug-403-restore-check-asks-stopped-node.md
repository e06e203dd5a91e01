# Bug 403: a gateway asked stopped nodes about a restore

**Found by** a model tester (`first-check-random-node`). With one of two nodes down at four operators, a starting gateway served the old catalog's 404 for 1 to 3 s.

**Cause.** The third fix of [bug 10](bug-010-old-quorum.md) asked one random node per slot, and counted silence as "not superseded".

**Fix.** While a slot has no answer, the gateway asks another of its nodes every 100 ms, up to eight.

**Test.** `next_node_is_asked_only_while_no_node_has_answered`. The script passes.

**Cost.** Up to eight requests per slot and second while its nodes are silent.
