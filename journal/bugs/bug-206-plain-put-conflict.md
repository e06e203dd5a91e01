# Bug 206: an unconditional PUT gets 409

**Found by** a model tester: 52 of 578 plain PUTs beside four conditional writers of the key.

**Cause.** A write that a conditional one overtakes twice returns `Conflict`, which becomes 409. boto3 does not retry that.

**Fix.** Until 100 ms after its last byte no order is in doubt, so the write reads a new position and tries again, up to eight
times. After that the conditional write may be the newer one. A request without a condition then gets 503, which SDKs retry. So do
tags and bucket settings, which had the same mistake. A copy onto itself still gets 409, because it is conditional on its source.

**Tests:** `write_that_conditional_writes_overtake_repeatedly_commits_before_its_deadline`, which fails without the fix, and
`conflict_is_409_only_for_a_conditional_request`. The tester's script passes.

**Cost.** Each attempt stores the last segment again. The loads that allow no failure always accepted this refusal as 409, and
now recognise it by its message.
