# The refused submission

After 48e8120, one submission added versions, locks, sealed names, recovery of lost commits, issuers and a faster data
path. CI refused it, because two tests failed by chance ([bug 1](bugs/bug-001-scrub-pause.md), [bug 2](bugs/bug-002-fsync-test.md)).
The customer then asked for correctness alone, on top of 48e8120.

Commit **be71e9e** holds that submission's whole tree, with its journal, and the next commit restores the tree of
48e8120. Its features and its speed work are in no release. It called itself 0.4.0 with feature level 4; the real release
0.4.0 gives that level another meaning, and does not open its data.

Its bug fixes are taken over one by one. A bug's journal file says so where that happened.

These are not taken over yet:

| Fix | State |
|---|---|
| A node that is catching up refuses an upload of an older segment | It protected locked versions from their own hospital's gateway, which here may delete any object anyway |
