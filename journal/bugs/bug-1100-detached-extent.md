# An extent that is deleted or replaced while it is open

**Symptom.** `coravel object verify` passed on a projection whose extent had been unlinked. The next restart would have lost it.

**Cause.** The store keeps up to 512 extents open, and an open file needs no name. Only the scrub closed them first. A commit checked that the name existed,
but not that it was the open file's. So after a replacement, as by a restore of one file, uploads were acknowledged in a nameless file, and erasures missed the named one.

**Fix.** `DiskFile::check_name` compares the inodes. Commits, erasures and every read that must be evidence of the medium use it: verification, audits and a node's own checks.
Gateways' reads and helpers do not, because the open file's bytes are right. The tests are in `crates/node/store/tests/store/detached_extents.rs`.

**Remains.** Each record of a lost extent is marked when it is next checked, not all at once.
