# Bug 985: a test stopped a node before its checkpoint was written

**Found by** a model that ran the tests of `coravel-node` with pauses of up to 2 s, at a load average of 330:
`deferred_deletion_survives_a_restart` timed out in 1 of 60 runs.

**Probable cause.** A shutdown waits 3 s for the checkpoint that records a deferred deletion. Without that checkpoint, the deletion
waits for the next periodic sweep. The failed run has no log. With the checkpoint's sync delayed by 4 s, 2 of 2 runs failed in this way.

**Fix.** The test waits for that checkpoint before it stops the node. It passes with the same delay.

**Remaining.** Other tests need a shutdown's checkpoint too. With that delay, `restart_lists_nothing_again_and_registers_only_a_new_disk`
and two tests that delete the checkpoint failed. No run without the delay has shown that.
