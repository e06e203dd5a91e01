# Bug 1545: no quota bounded delete markers

**Found by** the model that fixed bug 1294, and by reading.

**Cause.** Markers were not counted, so a hospital below its quota could add any number. One deletion of an object or a version also exempted all other markers of its request.

**Fix.** From feature level 10 a marker counts with 512 bytes plus its key, which its row records. Only a marker that hides an object may exceed the quota. Those count too, because they outlive the object.

**Test.** `delete_markers_use_the_quota_until_they_are_removed`, `hospital_at_its_quota_deletes_objects_but_adds_no_marker_to_an_absent_key`.

**Cost.** At its quota, a hospital's DeleteObjects fails as a whole if it marks an absent key. Older markers stay uncounted. A quota that exceeds the catalog's disks still does not protect them, from markers or from small objects.
