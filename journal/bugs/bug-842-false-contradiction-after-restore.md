# Bug 842: nodes report a contradiction of an intact catalog

**Found by** a model tester, as a lead: after a restore with a short `tombstone_retention`, nodes logged "the catalog contradicts itself", which means a corrupt replica.

**Cause.** A segment of an earlier incarnation is `Unknown` once its dead row is trimmed. That can fall between a node's listing and its two verdicts.

**Fix.** `Unknown` is no contradiction. The node still keeps the projection, because only one replica may have called it dead.

**Test.** `trimmed_dead_segment_is_no_contradiction` covers the choice of the message. No test reads the log, and the race was not reproduced.
