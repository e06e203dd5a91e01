# Bug 1030: a healthy cluster refused a completion after two conflicts

**Found by** CI: `healthy_cluster_under_load_is_readable_with_a_short_lag` got 503 "the request was delayed" for a
completion that took 19 ms. 494d39c failed that test in 14 of 60 runs on a busy machine, 7 of them without any stall.

**Cause.** Completions, parts, tags and deletions of several keys may not be overtaken, so their second attempt is
backdated. Any conflict of a backdated attempt was final, although that is necessary only once the deadline has passed.
Two other writes of the key during the request were enough.

**Fix.** A backdated attempt is repeated, up to eight times, while a later index was known by its deadline. Such an
index was already allowed for the second attempt, so the bound on abandoned writes is unchanged.

**Test.** `completion_that_deletions_overtake_repeatedly_commits_before_its_deadline` fails without the fix. The cluster
test passed 60 of 60 runs beside those of 494d39c, with its check unchanged.

**Cost.** One more catalog query before such a refusal.

## The check of the tests that allow no failed request

P2 allows this 503 after a stall of 100 ms, but `find_failure` saw a stall only in a slow write of the same key. With
the fix, one pause of 250 ms of the test and its cluster still failed 32 of 60 runs, so the check was wrong too.

- A thread of the test now measures stalls of the machine's CPU and disk, independently of the cluster. This one
  refusal is accepted for a write that met such a stall. All other events have the same limits as before.
- The upgrade tests run released gateways, which keep this bug. There, two overlapping writes also explain a refusal,
  within the same limit of 1 in 100.

With the new check, 40 of 40 paused runs passed, and 494d39c still failed 2 of 40 unpaused ones on a quieter machine.

At load averages over 100, most runs exceeded the limit, because completions then take over 100 ms. `scripts/test` therefore
runs one test per three cores, where it ran one per core. No test's own limits, workload or seed changed.
