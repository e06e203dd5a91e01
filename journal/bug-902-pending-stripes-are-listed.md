# Bug 902: readable objects are listed as unrecoverable until their repair by stripes ends (open)

**Found by** a model tester, with checksum errors in different stripes of three operators. Up to 20 of 24 objects were listed for seconds, without a warning.

**Cause,** inferred: a projection that is marked as damaged counts as absent.

**Open.** No fix was tried. `pending_repair_by_stripes` is expected to fail.
