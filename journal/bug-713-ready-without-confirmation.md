# Bug 713: a gateway that refused every request stayed ready

**Found by** a model tester, in the unreleased fix of [bug 10](bug-010-old-quorum.md). With four operators down, a restarted gateway answered
ListBuckets with 503 and `/health/ready` with 200. The documents said that buckets need only the catalog.

**Cause.** Requests waited for the nodes' confirmation of the catalog, but readiness ignored it.

**Fix.** Without that confirmation the gateway names the problem and is not ready. The refusal stays, because an unconfirmed catalog can give stale answers, and is now documented.

**Test.** `test_gateway_answers_only_after_three_operators_have_confirmed_its_catalog` waited for that wrong readiness. It now waits for the problem, and fails without the fix.
`restored_catalog_gets_every_revocation_back` starts a gateway without nodes, and waits for the same problem.

**Cost.** None.
