# Bug 631 (open): wrong bytes are not listed until a repair has read them

**Found by** a model tester. Two operators stored wrong bytes with valid checksums, and a third was emptied behind a firewall. 10 of 10 GETs
failed, and `status --unrecoverable` listed none. The same holds if the third node is down.

**Cause.** The list learns of such bytes only from a repair that has read them. Before the fix of bug 521, the firewall case was listed,
but only because a repair that reached no helper listed intact objects too.

**Considered, not built.** Undoing that fix: one firewall would again list intact objects, whereas this bug takes three faulty operators.
The command cannot check the bytes by asking the nodes, whose checksums are valid. A fix needs a failed GET to reach the list.

**Test.** `isolated_target_with_wrong_bytes`, expected to fail.
