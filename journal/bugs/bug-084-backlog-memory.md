# One slow operator took a gateway past its memory limit

**Found by:** a model tester, with `datapath/slow_operator_backlog_exceeds_memory_limit`: growth of 487 MiB, against a
bound of 267.

**Cause:** a write that was refused memory dropped its plaintext, but kept its sixth transfer's backlog.

**Fix:** if plaintext and backlog together still exceed the grant, that transfer is cancelled. Comparing the backlog
alone left 360 MiB.

**Test:** `transfer_whose_backlog_exceeds_the_memory_of_its_write_is_cancelled` fails without the fix. The script
passes.

**Cost:** more projections are left to repair while memory is short.
A segment with a cancelled transfer also failed if one more node did: see [bug 205](bug-205-cancelled-sixth-transfer.md).
