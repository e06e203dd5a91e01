# Bug 301: a target cut off from one of four helpers tried no other order

**Found by:** a model tester, as a lead from the code. In the scheduler's model, no segment was restored in 600 s. It was not tried on real processes.

**Cause:** only a failure that another helper reported changed the order of the slots. A last helper without a route to the target stayed the last.

**Fix:** the slot of a helper that the target itself cannot reach becomes the first.

**Test:** `helper_without_a_route_to_the_target_serves_earlier_in_the_chain` failed before the fix.

**Cost:** the new order opens new connections between helpers. The repair still waits up to 60 s, until the exclusion of the helper expires.
