# Bug 1804: a listing omits a version that is restored between its pages

**Found by** a model tester. A page ended within a key, `object restore` made an older version of that key current, and no later page had it.

**Cause.** A restore moves the version to the front of its key, and the next page starts behind its marker.

**Not fixed.** A request has only a key and a version ID, which are the same whether the earlier page preceded the restore or followed it. None of these options was built:

| Option | Objection |
|---|---|
| Start the key again if a version before the marker is older than it | That also holds for every later listing, which then never ends if the key has more versions than a page |
| List versions in the order of their writes | The current version is not first, so rclone and mc [return the undone one](../version-dates.md#a-restored-version) |
| Add the page's position to `NextVersionIdMarker` | It would work, except for clients that continue from the last `VersionId`. It is left to try |

**Test.** `test_listing_has_a_version_that_is_restored_between_its_pages`, which is expected to fail.
