# One corrupt block failed its intact neighbours

**Found by:** a model tester, with `datapath/corrupt_block_fails_adjacent_stripes`.

**Cause:** a node fails a whole message for one block, and each retry asked for the same message.

**Fix:** a retry asks for its first 16 stripes in separate ranges, which a node sends as separate messages. Nodes need
no change.

**Test:** `corrupt_block_does_not_fail_the_other_blocks_of_its_message` fails without the fix. The script passes.
