# The long tests of release 0.6.0

`scripts/test-long` has not run as a whole.

| Run | Commit | Result |
|---|---|---|
| `five_thousand_repairs_*`, on an idle machine | 78bf73f | Passed |
| The other ignored tests, 996 nodes included, on an idle machine | b259a17 | Passed, except for [bug 850](bugs/bug-850-demoted-batches-under-a-rate-limit.md) |
| `twenty_thousand_repairs_survive_paused_helpers` | 17e33bb | Passed once, in 283 s |
| Simulated seeds 17000001 to 17002000, after the last change to consensus | 1ed7d68 | Passed |

**Without root,** the tests of `scripts/test` ran on c9b7fd0 at load averages up to 200. Four failed, and passed later as root:

- Two upgrade tests and `nodes_are_added_and_drained_without_a_failed_request` each got one 503 for a delayed write of a contended key.
- `node_that_refuses_every_audit_ends_full_redundancy` saw no finding in 60 s: [bug 981](bugs/bug-981-audit-test-races-with-a-load.md).
