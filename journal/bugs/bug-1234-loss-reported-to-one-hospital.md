# Bug 1234: only one hospital was told of the writes that a restore had lost

**Found by** a model tester, with two hospitals.

**Cause.** The reports were collected in a map from the incarnation to one gateway.

**Fix.** They are a set of pairs.

**Test.** `restore_reports_the_lost_writes_of_every_gateway`.
