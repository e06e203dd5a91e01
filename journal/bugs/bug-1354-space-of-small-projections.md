# Bug 1354: `operator replace` accepted a successor that was too small

**Found by** a model tester. With 4,000 objects of 5 kB, the successor's disk filled, and 700 repairs stayed blocked.

**Cause.** The estimate added 2% and one block to the shortest slot. A longer slot adds up to 576 bytes to each of at least three stripes, and the record's header precedes the rounding.

**Fix.** The estimate adds those, so it is an upper bound for stripes of 116 KiB or more. Drains and mark-outs share it. It costs accuracy: for the smallest objects in slot 5 it is about 2 KiB higher than before. With a smaller `stripe_data_size`, large objects are still underestimated. That needs each group's stripe count, which the catalog does not store.

**Tests.** `replacement_needs_space_for_the_whole_records_of_small_objects`.
