# Bug 1294: delete markers filled the catalog's reserve, and a full catalog stopped lifecycle

**Found by** a model tester: a hospital with a quota of 1 byte stopped everyone's writes by deleting absent keys. In another run, no due
object expired while DeleteObject succeeded.

**Cause.** Commands were classed by their names. Every deletion could use the reserve, although a marker is a permanent row. A wildcard arm
classed expiries and changes of locks as new data.

**Fix.** The match has no wildcard. Without room for new data, the leader looks up whether a deletion adds a marker. From feature level 10,
a deletion that only marks keys without an object needs room in the quota. Markers are still not counted in the usage, and a hospital below
its quota can fill the space for new data, as with small objects.

**Test.** `full_majority_refuses_new_delete_markers_and_decides_expiries`,
`hospital_at_its_quota_deletes_objects_but_adds_no_marker_to_an_absent_key`.
