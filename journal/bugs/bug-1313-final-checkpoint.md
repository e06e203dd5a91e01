# Bug 1313: a node on a busy disk stopped without its checkpoint

**Found by** a model, in [bug 985](bug-985-test-stops-a-node-before-its-checkpoint.md): with a sync that takes 4 s, three more tests of the node failed.

**Cause.** A shutdown waited only 3 s for the checkpoint. Without it, the next start repeats listings, and a deferred deletion waits for the next sweep.

**Fix.** It waits for 30 s, within the process's limit of 80 s. So a node with a hung disk takes 27 s longer to stop.

**Test.** With each rename delayed by 4 s through strace, `restart_lists_nothing_again_and_registers_only_a_new_disk` failed before the fix, and passes.
