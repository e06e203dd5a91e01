# Bug 891: the credit for removed rows was too small just above 120 MiB

**Found by** a model tester, in an unreleased second fix of [bug 613](bug-613-markers-keep-catalog-full.md) (46943a5), which kept only the charge of 512 keys free.
On 121 and 124 MiB, uploads stayed refused after deletions in three of six runs.

**Cause.** The credit was at most 3.8 MiB, and the deletions themselves took 3 to 4 MiB.

**Result.** That fix was undone, because it also let uploads take the space of larger deletions. A new replica now refuses a file system under 200 MiB.
