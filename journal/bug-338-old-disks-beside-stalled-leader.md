# Bug 338: two old disks beside a leader with a stalled disk lose commits

**Found by** a tester, a model, on 0.4.0: the faults of [bug 337](bug-337-epoch-beside-active-quorum.md), with flushes of 1.5 s. Of 600
acknowledged objects, 336 returned 404.

**Cause,** inferred from the code. A replica whose log write has taken 5 s answers no probe ([bug 45](bug-045-frozen-follower.md)). The
rolled-back replicas then see no active quorum, and the four elect a leader without the only current log.

**Open.** No fix was tried, for lack of time. A stalled replica could still report its last applied entry, and a restarted one could take the
highest of any probe as its minimum log. That would not cover a leader that is cut off. The lagging followers could also report
the commit that the leader last announced. In a debug build they panic after the wrong election, in openraft's assertion on their committed log ID.

**Expected failure:** `old_disks_beside_stalled_leader`.
