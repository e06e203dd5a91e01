# Bug 361: a rotation with compression could lose an audit record

**Found by:** a tester, a model: 3 records in 3,702 rotations with logrotate's `compress`, while the gateway was paused.

**Cause:** the writer compared the path's inode only before it wrote. After a stall in between, the line went to a file that had
been compressed and removed.

**Fix:** it compares again after the write. If the path has changed, it removes the lines from the old file and writes them to the new one.

**Test:** `test_hung_log_withholds_responses_and_ends_readiness` now expects the record in the new file, and fails without the fix.
The tester's script lost none in 2,911 rotations, which is weak evidence at that rate.

**Cost:** one more `stat` per batch. A compressed file can keep a duplicate of a record.
