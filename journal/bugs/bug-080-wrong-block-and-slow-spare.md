# One lying and one slow operator failed a GET

**Found by:** a model tester, with `datapath/wrong_block_with_slow_spare_stalls_read`.

**Cause:** a hedge counted the wrong block as one of four, so the sixth node was never asked.

**Fix:** after a long wait with four blocks that fail authentication, another source is added. A first attempt raised
the hedge's threshold instead; the test and the script still failed, presumably because the slow source was already
marked as hedged.

**Test:** `wrong_block_is_bypassed_although_the_fifth_source_is_silent` fails without the fix. The script passes.
