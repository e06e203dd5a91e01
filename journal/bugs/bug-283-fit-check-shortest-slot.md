# `operator replace` accepted data that exceeded the capacity by up to 1%

**Found by** a model tester: `fit-check-uses-shortest-slot`.

**Cause.** A group's `live_bytes` is the size of its shortest slot.

**Fix.** The check adds 2%.

**Test.** `replacement_needs_space_for_the_longer_projections_of_its_slot`.

**Result.** The test failed without the fix. With it, the test and the script pass.

**Cost.** A move that would leave less than 2% free can be refused.
