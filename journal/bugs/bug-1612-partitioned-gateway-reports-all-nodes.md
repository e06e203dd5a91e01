# Bug 1612: one hospital's firewall made intact objects unverified, and blocked every maintenance

**Found by** a model tester. A gateway reached the catalog but no node for 25 s, and was then stopped.

**Cause.** An audit reported a node that delivered nothing, whatever the other nodes did. Only a gateway of that hospital clears such a finding.

**Fix.** It is reported only if four other owners of the segment answer a probe. So one gateway marks at most two slots of a segment for silence.

**Remains.** The findings of a partial partition still last until a gateway of that hospital runs.

**Test.** `gateway_that_reaches_no_node_reports_no_projection`.
