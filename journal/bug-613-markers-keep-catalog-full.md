# Bug 613: deletion markers keep a full catalog full (partly open)

**Found by** a model tester. After another client had deleted all 3,000 objects, whose keys had 160 bytes, a full catalog still refused uploads.

**Cause.** A deletion adds a marker and a queue entry for `tombstone_retention`, each with the whole key. The fix of [bug 551](bug-551-dropped-signed-dates.md)
added a second pair for the writer's signed date.

**Fix.** That second pair has a hash of 16 bytes instead of the key.

**Test.** `replaced_date_takes_no_space_for_its_key` fails without the fix. The tester's script passed, and fails again since the fix of 622, which leaves its small disks no credit for removed rows.

**Open.** With keys of 190 bytes and no metadata, the first pair alone outweighs the deleted rows, until it is trimmed. Hashing it too would need a second lookup
for the markers of earlier releases; there was no time to try. **Expected failure:** `full_catalog_with_long_keys`.
