# Bug 640: a foreign first block in one archive's log outranks intact archives

**Found by** a model tester. The first 2 or 4 KiB of one host's log file came from an earlier incarnation's file of the same name. A restore from all five
archives reported lost entries, and with `--accept-loss` it restored commit 262 to 272 instead of 366, in 12 of 64 combinations. With zeros in that place, all 24 were right.
Nothing is lost without `--accept-loss`.

**Cause.** The records before the damage have valid checksums, which bind neither the file nor the incarnation. Their `StartBranch` makes the generation
another history, and the selection prefers it if it is the newest.

**Fix.** The selection is unchanged; the foreign records now count as damage before it.

- An entry must have the index of its position, and a leader that the snapshot or an earlier entry names. A restore gives every replica a random ID,
  so this binds an entry to its incarnation, also in a single archive and in those of earlier releases.
- Histories of one incarnation, and catalogs that were never restored, share their IDs. There, a damaged log that has the same commands as an intact one
  at some index loses its earlier entries that differ.
- Two logs were compared only at their last shared entry, so foreign records without a `StartBranch` could be replayed silently. Every shared entry is now compared.

**Tests,** seen to fail without the fix: `first_block_of_another_log_changes_no_restore`, `divergence_is_found_if_only_an_entry_before_the_damage_differs`. The script passes.

**Second fix.** If a block had the same IDs and no intact log confirmed a later entry, it still counted as another history. From level 6, a checksum covers the record's offset and its generation's salt,
which is in the file's name. A salt in a header would be replaced with the block, and one in the snapshot or the end marker would tie the log to their damage.
`foreign_block_without_later_entries_changes_no_restore` fails without the salt. It changes the format.

**Still open** (`foreign_block_in_a_log_without_salts_changes_no_restore`), for files that were written before level 6. Such a file equals, byte for byte, the damaged log of a real rollback, so no reader can tell them apart.
New generations replace those files. A file that is rolled back with its disk also keeps its salt (`foreign_block_from_before_a_rollback_changes_no_restore`). A random salt and a new file at each restart covered that, but caused [bug 870](bug-870-overlapping-archive-logs.md).

**Costs.** A restore reads the shared entries twice more. A replica can be elected until it learns that its removal is committed. If a snapshot falls between
that removal and such an election, its log counts as damaged, and the archiver's scrub starts a new generation.
