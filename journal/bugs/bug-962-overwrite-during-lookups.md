# Bug 962: every reader of an overwritten key transfers its manifest

**Found by** a model tester. 256 connections repeated HEAD of one key while an object of 122,880 segments replaced it.
158 and 179 requests got 503 in two runs, on a saturated machine. 0.5.0 has it.

**Cause.** [Bug 810](bug-810-concurrent-manifest-lookups.md)'s limiter releases all waiters once a response confirms the cached version. If the overwrite
commits before their queries, each gets the new manifest.

**Options.** Limiting the confirmations too would allow only four concurrent lookups of any busy key. Lookups that never return a manifest would add a round trip to every cold read.

**Fix.** A lookup states the largest manifest that it accepts, 256 segments, and the catalog answers "too large" otherwise. Only then does it take a permit or wait. So lookups of ordinary objects
no longer pass the limiter at all, and a cold read of over 4 GiB costs one more query. A replica of 0.6.0 ignores the bound, so nothing limits the transfers from it during an upgrade.

**Test.** `overwrite_during_lookups` counts the transfers for an object of 300 segments; it used an empty one, whose manifest is now meant to be sent. Its `--large` shows the 503s.

A second model checked the changed `overwrite_during_lookups`: 0.6.0 fails it, with up to 155 transfers against the unchanged limit of 8.

`test_concurrent_reads_of_a_new_version_transfer_at_most_four_manifests` was overlooked, and failed because its objects had one segment. They now have 300; with 200 it fails.
