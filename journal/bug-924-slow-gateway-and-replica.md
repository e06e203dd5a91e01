# Bug 924: one slow replica disables the correction of a slow gateway (open)

**Found by** a model tester, as the rest of [bug 822](bug-822-slow-gateway-backdates-overwrite.md). With both 600 s slow, the version was dated 600 s in the past.

**Cause.** The comparison ends when the replica that answers agrees with the gateway.

**Open.** No fix was tried. The gateway could ask all replicas whenever a signed date is ahead of its clock, and take their median.
`slow_gateway_and_replica` is expected to fail.
