# Salvage ranked a superseded version first

**Found by** a model tester: `restore/salvage_ranks_superseded_version_first`. After three concurrent PUTs, a quarter of the keys had their current version at rank 2.

**Cause.** Two retries had the same position. The first commit won, and salvage guessed from the writes' start times which that was.

**Fix.** Versions with one position share a rank, and none of them gets the key's path. Rank 1 thus includes the current version.

Salvage cannot name the winner: both records are stored before either commit, so both outcomes leave the same disks. Breaking ties
by version ID or time in the catalog too was rejected, untried: on an idle catalog an abandoned write has the position of the
acknowledged one that follows it, and would undo it.

**Test.** `versions_with_equal_positions_share_a_rank`.

**Result.** The tests failed without the fix. With it, they and the scripts above pass.

**Cost.** Such versions are under `candidates/RANK/renamed/`, and the hospital chooses between them.
