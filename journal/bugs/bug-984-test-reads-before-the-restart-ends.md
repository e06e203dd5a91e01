# Bug 984: a test read from a node that was not listening yet

**Found by** a model that ran the tests of `coravel-node` with pauses of up to 2 s, at a load average of 330:
`assignment_from_a_backup_does_not_release_a_node_without_its_checkpoint` could not connect in 1 of 60 runs.

**Cause.** Its sleep of 2 s, in which the node must delete nothing, was also its only wait for the node's start.

**Fix.** The sleep follows the node's first report.
