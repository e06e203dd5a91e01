# Bug 1601: a failed cache disk kept a gateway from starting

**Found by** a model tester, who shut an XFS file system down. The message was "File exists".

**Cause.** Every error of the directory's creation was fatal at the start, although a running gateway counts the same errors as misses. `mkdir` reports `EEXIST` for a
directory whose status is unreadable. A running gateway also kept the failed directory open, so it never used a replaced disk.

**Fix.** An error of the device or the file system leaves the directory unopened, and each change opens it again. A wrong path, missing permissions and another process's lock still
end the start. A purge fails while the directory is unusable, so no receipt is complete beside it.

**Test.** `test_gateway_starts_with_a_failed_cache_disk_and_uses_its_replacement`.

**Second find.** A model tester unmounted the failed disk. The gateway then cached below the mount point, and the next mount hid those files from an erasure. It now opens no directory on a
file system above the one at its start. A failed ext4 still answers `stat`, so it stays open, and can be unmounted only while the gateway is stopped.

**Third find.** A gateway that started without its disk cached below the mount point too. It now empties a replaced directory through its open handle (`replaced_directory_is_emptied`). A mount while it is stopped still hides the files.
