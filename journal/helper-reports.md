# Helpers report their delay

A target saw only the speed of a whole chain. It could not tell a hard disk's queue from a slow helper, so it restarted batches that three other disks had already read
([hard-disks.md](hard-disks.md#what-stands-in-the-way)). The rule against that guessed from the target's own disk, and kept it with a capped operator ([bug 1316](bugs/bug-1316-capped-operator.md)).

## The design

Each helper replies at admission with one number: its unread bytes at 80 MB/s if its disk is slow, or its unsent bytes at its cap. Both are facts of its own resources.
A measured throughput would again include the other helpers of its chains.

| Option | Why not |
|---|---|
| The target asks each helper | It needs connections to all helpers, and today has them only to the last of each chain |
| Plain reports, relayed along the chain | A slow helper could blame its predecessors in turn, and would never be omitted. So each has a tag that only its author and the target can compute |
| A capped helper answers "busy" | Its first batch is still admitted, and a cluster in which all are capped would use up its attempts |
| Each new chain omits the helper with the longest delay | Built: 100 MB/s against 102 without it, over four seeds. Removed |

A false report concerns only its author. A long one has it omitted, or excuses at most 4 s before a batch's first byte. A short one leaves the measured speeds to decide.
The reply costs each hop one more message per batch.
