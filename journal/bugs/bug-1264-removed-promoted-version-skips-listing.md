# Bug 1264: a listing from a restored and then removed version skipped the key's other versions

**Found by** a model tester, with a client that deletes each page and continues from its last version ID.

**Cause.** The position of a removed version came from its ID, but a promotion had given it a later one.

**Fix.** From feature level 10, that position stays in `VERSION_POSITIONS` until the key loses its last version, so no name outlasts its key.

**Tests.** `listing_continues_behind_a_removed_promoted_version` and `key_without_versions_leaves_no_position_of_a_promoted_one`.
