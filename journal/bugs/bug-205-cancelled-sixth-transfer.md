# While memory is short, a slow node and one failure fail an upload

**Found by:** a model tester, in a check of the fix of [bug 84](bug-084-backlog-memory.md). With `memory_bytes` at 96 MiB,
one operator's link carried 1 MB/s and recovered, and then another node was killed. 27 and 28 of 28 uploads got 503;
on 0.3.0 none did. With the default of 6 GiB, none of 140 failed. No data is lost.

**Cause:** the write has dropped its plaintext and cancelled its sixth transfer, so the rest of its segment has five
transfers and no further attempt. Without memory for either, only waiting for the slow node keeps a sixth transfer.

**Failed attempts:** each stopped reading the body before it cancelled the transfer. Bug 84's script allows 331 MiB.

| Wait per write | Failed uploads of 28 | Bug 84's script: growth, MiB | Its duration, s |
|---|---|---|---|
| None | 27, 28 | 275, 302 | 18 |
| Up to 20 s | 0, 0 | 325, 330, 333, 335 | 33 |
| Up to 20 s, from a smaller backlog | 15 | 310, 312, 313 | 33 |
| The same, up to 280 s | 0 | 318 | 132 |

The last passes both scripts, but lets one slow operator set the pace of uploads, against `docs/internals/gateway.md`. That turns a
503 after two faults into a stall after one, so it was not kept.

**The fix of bug 84 stays,** because that bug is worse: one slow operator alone takes a gateway past its memory limit,
and a gateway that is killed for that fails all its requests. This bug needs two faults in one segment, and SDKs retry 503.

## The fix

The plaintext is not gone while four transfers live. A write that has dropped it and loses its quorum now finishes the segment
on those four, reads it back, and stores it under a new ID, as a commit does after a change of owners. The copy keeps at most
2 MiB of plaintext and backlog, and four copies run at once. Nothing waits for the slow node, and a commit still needs five.

**Test:** `write_without_spare_memory_survives_a_node_failure_after_another_nodes_pause` was the expected failure. It now also
reads the object after a second operator has failed. Bug 84's script passes.

**Cost:** up to about 32 MiB beyond `memory_bytes`. A write that cannot get five owners is refused at the end of its segment, not
at once. A write without plaintext still fails if three owners leave one segment.
