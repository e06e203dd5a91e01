# Bug 581: a test assumed that reads use its damaged nodes

**Found by** CI on an idle machine: `read_errors_are_bypassed_and_delete_nothing` failed with "no read got an I/O error".

**Cause.** The test is wrong. It damages two nodes that have just restarted, and expects eight reads to ask one of them. The gateway ranks nodes by their
measured latency and the catalog's hints, and may read from the four others alone. In 30 runs that printed the count, the reads got 0 to 24 errors, and 0 once.

A second guess was that the nodes still had the extents open. In the run with 0 the errors appeared as soon as the nodes were asked, which rules that out.

**Replacement.** After the same reads, the test pauses a third node, and reads again until an error is counted. It then resumes the node, and those reads must
succeed too. Every earlier assertion stays.
