# Bug 923: a resumed download of an unchanged object gets 412 (open)

**Found by** a model tester, in the third fix of bug 501. The key had two versions in one second. By its source, the Java SDK's `resumeDownloadFile`
sends such a range with `If-Unmodified-Since`, and does not start over by itself.

**Cause.** The request equals that of a client which holds a part of the first version.

**Open.** The fix stays, because that client's download silently joined two versions before. `test_sequential_versions_have_different_dates` is expected to fail.
