# Bug 334: a frozen archive made the catalog refuse writes

**Found by** a tester, a model. With five archives on one frozen file system, the logs took 46 MiB of 64 MiB disks, and PUTs got 503.

**Cause.** The log was kept for the archive, or for a follower with a frozen disk, until the free space fell below the reserve. The
leader refuses commands before that, so the log stopped growing and was never purged.

**Fix.** The log takes at most half of the space above the reserve that is free or holds it, or `retained_log_bytes` if that is more.

**Test.** `log_leaves_half_of_the_space_above_the_reserve` covers only the formula, because the case needs small file systems. The
tester's script passes: the logs stay at 26 MiB. PUTs can still be refused: the limit is never below `retained_log_bytes`, and it does not
bound the state or other files on the same file system.

**Cost.** On a nearly full disk, an archive or a follower falls behind the log sooner, and then needs a snapshot.
