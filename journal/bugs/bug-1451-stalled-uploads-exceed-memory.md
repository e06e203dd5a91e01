# Bug 1451: uploads whose nodes all lagged exceeded `memory_bytes`

**Found by** a model tester, and listed as a known issue.

**Cause.** A write was charged its plaintext and its slowest transfer's backlog. The other five transfers could each hold three batches, 4 MiB together, even in
a window of 1.25 MiB. The charge also followed the wait for the nodes, so it could not have prevented them.

**Fix.** A write is charged those batches before it encodes them. With a smaller grant it sends batches of one stripe and queues at most two, which fits the
smallest window. It also waits for its previous segment, which was charged a fixed size and never given up.

A smallest window of 3 MiB was the simpler option. It would have cut one key's concurrent slow uploads from 2,600 to 1,090.

**Test.** `test_uploads_stay_within_their_memory_while_all_nodes_stall`: 80 uploads with a bound of 336 MiB took 594 MiB before, and 211 MiB after.
