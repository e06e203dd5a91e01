# Bug 713: a gateway that refused every request stayed ready

**Found by** a model tester, in the unreleased fix of [bug 10](bug-010-old-quorum.md). With four operators down, a restarted gateway answered
ListBuckets with 503 and `/health/ready` with 200. The documents said that buckets need only the catalog.

**Cause.** Requests waited for the nodes' confirmation of the catalog, but readiness ignored it.

**Fix.** Without that confirmation the gateway is not ready. It names the problem once it has read its access keys, which is when it used to become ready.
The refusal stays, because an unconfirmed catalog can give stale answers. Release 0.5.0 only named the problem.

**Tests.** `test_gateway_without_nodes_names_the_problem_and_is_not_ready` fails on 0.5.0. `restored_catalog_gets_every_revocation_back` and
`test_gateway_answers_only_after_three_operators_have_confirmed_its_catalog` waited for the wrong readiness. They now wait for the problem, which appears
under the same condition, and keep every assertion.

**Cost.** While four operators are down, a load balancer has no ready gateway, and answers for them.
