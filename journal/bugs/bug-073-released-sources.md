# A running PUT or GET failed after drains

**Found by:** model testers, with `history/upload_fails_after_owner_changes`,
`datapath/released_owners_hide_uncommitted_segments` and `known/overwritten_download_aborts_after_drain`.

**Cause:** new owners copy neither uncommitted nor superseded segments, and reads asked only the current map's sources.

**Fix:** a read's last candidates are the sources at its start, or for an uncommitted segment the nodes that
acknowledged it. By reading, a GET can still fail if three slots move before its version is overwritten and again
afterwards.

**Test:** `upload_and_overwritten_download_survive_the_release_of_three_owners` fails without the fix. All three scripts
pass.
