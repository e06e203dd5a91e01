# Bug 1581: two versions were listed one millisecond apart

**Found by** a model, when `test_concurrent_writes_of_a_key_leave_a_millisecond_between_their_dates` failed by chance.

**Cause.** Since [bug 1617](bug-1617-listed-whole-second.md), a date of .000 is listed as .001. Its successor was dated .002, which left no unused date for an undone delete marker.

**Fix.** The successor is dated 2 ms after the listed date.

**Test.** `successor_of_a_version_at_a_whole_second_is_spaced_from_its_listed_date`.
