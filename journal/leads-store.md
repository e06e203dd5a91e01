# Leads on the store that did not show

| Lead | Result |
|---|---|
| One unloadable group fails the listing of a node's other groups | Its segments count as damaged, and the others are answered. `unloadable_group_is_reported_once_and_fails_the_disk_after_a_minute` asserts that. Each segment did repeat the load; a listing now tries it once |
| A bad sector in the middle of a group's index drops the later entries | The group is scanned, or the records' prefixes are read. `bad_sector_in_the_middle_of_the_index_hides_no_record` asserts that |
| A node keeps 4 KiB after a deletion | On a real cluster the extents were removed, and only each group's `index` stayed. It holds segment IDs and offsets, and no part of a projection |
