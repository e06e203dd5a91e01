# A drain and a mark-in failed a running PUT

**Found by:** a model tester, with `datapath/regained_group_refuses_running_upload`: 503 after the whole body.

**Cause:** the catalog discounts an owner that was released after the request's start, which was read at the first byte.

**Fix:** that of [bug 6](bug-006-overlapping-upload.md) reads the start at the last byte, and that of [bug
15](bug-015-restored-acknowledgement.md) confirms the older acknowledgements.

**Test:** that of bug 6 shows the later start. The script passes.
