# Bug 613: deletion markers kept a full catalog full

**Found by** a model tester. After another client had deleted all 3,000 objects, whose keys had 160 bytes, a full catalog still refused uploads.

**Causes.** A deletion added a marker and a queue entry for `tombstone_retention`, each with the whole key, and the fix of [bug 551](bug-551-dropped-signed-dates.md)
a second pair for the writer's signed date. And under 1.5 GiB, the default reserve was so close to the threshold of deletions that the charge of one
deletion left [no credit for removed rows](bug-106-full-catalog.md). Under 640 MiB, not even a cleanup of a large state fitted between them.

**Fix.** From feature level 5 both pairs have a hash of 16 bytes instead of the key. A lookup falls back to the marker of an earlier level.
The default reserve is at least 64 MiB above the threshold of deletions, up to a quarter of the file system. That threshold is unchanged.

**Tests.** `replaced_date_takes_no_space_for_its_key`, `deletion_of_long_keys_frees_their_rows` and `deletions_end_the_refusals_on_file_systems_from_200_mib`
fail without the fix. `deletion_overtakes_an_older_write_with_either_form_of_its_marker` covers the upgrade. `full_catalog_with_long_keys` passed ten times, and once with
12,000 keys of 1,000 bytes on 512 MiB. It fills the disks to 256 KiB below the default reserve, so its copy of that default went from 16 to 24 MiB.
With the hashes alone and 16 MiB, its scenario passed in a single run.

**Cost.** A write of an absent key reads one more row. The markers of adjacent keys are in different pages. A file system under 2.5 GiB refuses uploads up to 56 MiB earlier.

A second fix was undone ([bug 891](bug-891-credit-on-small-file-systems.md)).

**Smaller file systems.** Under about 200 MiB, or with a configured reserve under 80 MiB, a large state still gets no credit. A smaller charge for deletions would
no longer be an upper bound of the pages that they copy. So a new replica refuses such a file system (`small_catalog_file_system`). A minimum of 1 GiB was considered, but
nothing fails from 200 MiB on. A small configured reserve is only documented: a refusal would stop a replica whose file worked before.
