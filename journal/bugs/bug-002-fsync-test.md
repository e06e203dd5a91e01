# Bug 2: the test of a failed fsync injected other errors too

**Found by** CI: `replica_stays_stopped_after_a_failed_fsync_until_it_is_emptied` failed with `EBADF` in about one of eight runs.

**Cause.** The test was wrong. It replaced the replica's descriptors with a write-only `/dev/null`, so a read by the
scrub could fail before any fsync did. Between reading `/proc/self/fd` and `dup2`, another test could also reuse the number.

**Fix.** The test executable defines `fsync` and `fdatasync` itself, and fails them with `EIO` for files under a chosen
path (`tests/replicas/failed_fsync.rs`). Reads, writes and descriptors are untouched. Every assertion is unchanged. As
before, the fault ends when the replica first exits, so only the marker file can cause the second refusal. A model that
did not write the change read it, and found it as strict.
