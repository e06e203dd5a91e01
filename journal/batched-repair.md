# Batches and stripe ranges in the chain

## The problem

Release 0.2 runs one chain per projection: four requests, streams, tasks and plan checks, and each helper opens its
file before it calls its predecessor. With 0.3 MB objects on disks of 150 IOPS it restored 1.5 MB/s per node. It also
could not repair a segment without four wholly intact projections.

## The design

A request names up to 256 items of one placement group. An item is a range of stripes, and keeps the plan, masks and
checks that its segment has in release 0.2, so the privacy argument is unchanged. Release 0.2's exchange is a second
framing of the same code, which only `inbound.rs` and `outbound.rs` know.

| Question | Chosen | Alternatives, not built |
|---|---|---|
| Where do failures go? | A notice between data messages, after which the item's remaining bytes are omitted | An index in each message would have to grow at a helper that fails an item, and so force a copy. Zeros in place of the item would make later helpers add their terms to a known input |
| Where do digests go? | A notice before an item's first message, on the last link only | In the reply, they would delay all data until the whole batch is read. At the end, a failed link would lose every finished item |
| When does the reply go? | With the first output | At once, it wakes each party once more |
| When is the header checked? | After the predecessor is called, and before any byte of the item is sent | Before the call, as in release 0.2, the four helpers' disks wait for each other. A false geometry now reaches the earlier helpers, each of which checks it too |
| What does a helper do when its memory is short? | It reads ahead less and uses a smaller window, and refuses only without room for three messages | A fixed 10 MiB per batch admits nine batches, and each refusal wastes the disk reads of the later helpers |

A message is updated in place, and a failed item is cut out by sending the slices on either side of it.

## Measurements

Release builds, 12 nodes on one Zen 5, tmpfs with huge pages, loopback, no readers; 0.9 GB restored per run.
The figure is the nodes' CPU seconds per restored GB. **Compilers kept the load average at 65 to 200 on 32 cores**, so
only large differences mean anything. "Batches" includes the new scheduler and mask kernel, with a file per projection
and the earlier transport.

| Objects | One chain per projection | Batches |
|---|---|---|
| 0.3 MB | 21.3, 20.4, 19.9 | 10.1, 9.4; 12.8 under the profiler |
| 60 MB, load average 76 to 121 | 9.0, 7.7, 8.8, 7.6 | 9.5, 7.3, 7.8 with 32 in flight; 10.2, 6.7, 6.5 with 16; 9.4, 7.5, 6.9 with 8 |
| 60 MB, load average 160 to 200 | 7.9, 6.9, 7.4 | 12.4, 10.9; 12.0, 9.2, 9.3 |

Small projections cost half as much. For large ones the noise hides any gain; the profile credits the mask kernel with
about 0.3 ([repair-masks.md](repair-masks.md)). The last row compares different things: the earlier scheduler ran most of
those repairs at foreground priority, while these ran at idle priority and took twice as long.

The user-space passes in a profile with 60 MB objects:

| Pass | CPU-s per GB |
|---|---|
| GCM on four links | 0.85 to 1.1 |
| Masks | 0.39 |
| Terms; block checksums | 0.21; 0.2 |
| Digest; the copy into the record | 0.17; 0.13 |
| The rest of `coravel-chain` | under 0.1 |

The remainder is sockets (1.8 to 2.2), files, page faults and wakeups. With 0.3 MB objects the profile also showed
single BLAKE3 compressions (0.15) and the allocator (0.3). Mask keys are therefore derived from a cached context and a
label on the stack; that change was not measured by itself.

## Wrong guesses

- **That 32 batches per target fit.** They put 26 on each helper, over the 22 that its memory allowed: 56 to 139 "busy"
  answers per 120 restored projections. With 16 or 8 there were none with large objects, and the CPU time was no higher.
- **That every stream has messages of 272 KiB.** Charging that refused chains of 4 KiB blocks at 57 per helper. The
  charge now follows the request, and a link refuses a larger message.
- **That a window of a whole projection would show its 7%.** Windows of 0.5, 1 and 2 MiB were within the noise here.

## The tests can fail

Three faults were planted in a helper, and `privacy/batches.rs` reported each: a keystream that restarts at each range,
the unprocessed bytes of a failed item sent on, and a copy without the check of its caller. The second passed at
first: the capture merged two requests that differed only in their window, and kept the later one.
