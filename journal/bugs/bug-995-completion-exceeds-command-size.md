# Bug 995: the largest completion could exceed the catalog's command size

**Found by** a model tester as a lead, and confirmed by encoding such a manifest. No 2 TiB upload was run.

**Cause.** `CompleteUpload` carries five or six acknowledgements per segment, each with a node ID. With 131,072 segments and six each, the first six operators need 21 MiB with node indexes
from 256. Their successors have hashed IDs, and exceed the limit of 24 MiB, which the catalog refuses as `InvalidRequest`.

**Fix.** Above 100,000 segments the gateway sends five acknowledgements per segment, as it already does when the sixth node is slow. That fits with any IDs.

**Test.** `largest_completion_fits_in_a_command_with_any_node_ids` fails without the fix.

**Cost.** If one of the five stops counting before the commit, the gateway confirms the segments again.
