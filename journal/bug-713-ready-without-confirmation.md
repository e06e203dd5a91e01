# Bug 713: a gateway that refused every request stayed ready

**Found by** a model tester, in the unreleased fix of [bug 10](bug-010-old-quorum.md). With four operators down, a restarted gateway answered
ListBuckets with 503 and `/health/ready` with 200. The documents said that buckets need only the catalog.

**Cause.** Requests waited for the nodes' confirmation of the catalog, but readiness ignored it.

**Partial fix.** The gateway names the problem in `/health/ready`. The refusal stays, because an unconfirmed catalog can give stale answers, and is now documented.

**Open.** The gateway stays ready. Making it unready worked, but failed `restored_catalog_gets_every_revocation_back` and
`test_gateway_answers_only_after_three_operators_have_confirmed_its_catalog`, which wait for its readiness without nodes. That change was undone rather than those tests changed.

**Test.** `test_gateway_without_nodes_names_the_problem_and_is_not_ready` requires the problem, and then is an expected failure for the status.
