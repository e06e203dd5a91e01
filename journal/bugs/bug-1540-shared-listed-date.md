# Bug 1540: two versions of a key had one listed date

**Found by** a model that read the code. A model tester then found that an undone delete marker was listed with the date of an older version, and hid it from rclone.

**Cause.** Versions were dated 1 ms apart, but never in the next second. An undone marker is listed 1 ms before the restored version.

**Fix.** Versions are 2 ms apart, and a write that finds its second full is sent again in the next one ([options](../version-dates.md#one-date-per-version)).

**Test.** `versions_of_one_millisecond_get_distinct_dates_within_their_second`, `test_concurrent_writes_of_a_key_leave_a_millisecond_between_their_dates`.

**Cost.** A key gets at most 500 versions a second. Versions from before feature level 10 keep their dates.
