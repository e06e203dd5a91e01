# Bug 640: a foreign first block in one archive's log outranks intact archives

**Found by** a model tester. The first 2 or 4 KiB of one host's log file came from an earlier incarnation's file of the same name. A restore from all five
archives reported lost entries, and with `--accept-loss` it restored commit 262 to 272 instead of 366, in 12 of 64 combinations. With zeros in that place, all 24 were right.
Nothing is lost without `--accept-loss`.

**Cause,** by reading. The records before the damage have valid checksums, which bind neither the file nor the incarnation. Their `StartBranch` makes the generation
another history, and the selection prefers it if it is the newest.

**Open, not attempted.** There was no time to have a change of the selection tested, and the last two such changes each caused a regression (600, 620).
A history whose generations are all damaged could rank below an intact one with a later branch. Until then, leave the damaged archive out; that was not tried.

**Expected failure:** `foreign_first_archive_block`.
