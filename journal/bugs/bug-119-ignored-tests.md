# Bug 119: no script ran two ignored tests

**Found by** a model that read the scripts. `scripts/test-long` named only the stress tests.

**Fix.** It now also runs the ignored tests of the replicas and, as root, of the fault tests. Neither has been run since.
