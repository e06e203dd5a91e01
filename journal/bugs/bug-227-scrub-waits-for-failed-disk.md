# Bug 227: `scrub start --wait` waited for a stalled disk without a bound

**Found by** a model tester: `scrub-waits-for-failed-disk`.

**Cause.** The command included failed disks, and the node's scrub waited for its requests.

**Fix.** A requested scrub ends with an error when the disk counts as failed. The command skips failed disks, and exits with 1
unless their nodes are out or draining.

**Test.** `requested_scrub_of_a_failed_disk_ends_without_a_summary` failed before. The script passes.
