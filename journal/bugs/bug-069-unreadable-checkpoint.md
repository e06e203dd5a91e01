# Bug 69: a bad sector under `checkpoint` ended every start

**Found by** a model tester: `store/unreadable_checkpoint_sector`.

**Cause.** Only an absent or corrupt checkpoint was discarded.

**Fix.** So is one with a bad sector. An outage of the whole device still ends the start.

**Test.** `unreadable_checkpoint_is_discarded` failed before. The script passes.
