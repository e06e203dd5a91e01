# Read-ahead starved the awaited stripe

**Found by:** a model tester, with `datapath/read_ahead_starves_current_stripe`: at 50 Mbit/s, most of 32 GETs aborted.

**Cause:** waiting widened the read-ahead, whose ranges shared the link equally with the awaited stripe.

**Fix:** after a wait of 1 s for one stripe, later ranges are cancelled and the window grows again from nothing.

**Test:** `read_that_waits_long_for_a_stripe_cancels_its_later_ranges` fails without the fix. The script passed in its
one run. The single failure of its control was not investigated.

**Cost:** less read-ahead for a while after any stall of a second.

## The second cause

With the first fix, the script still showed the bug in 5 of 5 runs: 10 to 23 of 32 GETs failed with "no progress within 20s".

**Cause:** a node sends one message of 260 KB for each open read in turn, on one connection. With hedges, all 32 reads are open on
all six nodes. At an equal share of 50 Mbit/s a round takes 8 s, and `ss` showed connections at a quarter of that share. So a
read could wait over `stall_timeout` for its turn, while its node sent without pause. No limit on read-ahead can prevent that.

**Fix:** the client counts each node's bytes per open transfer. A source is *queued* while that count grows, at least four
transfers are open, and the others have received at most 4 MiB each since its last block. A stripe whose missing sources are
queued may wait ten times `stall_timeout`. A node that sends nothing, or that skips one read on a fast link, gains no time.

**Test:** `reads_that_wait_for_their_turn_on_a_link_outlast_the_stall_timeout` fails without the fix. The script passed 2 of 2 runs.

**Cost:** one more lock per block. A node that withholds one projection on a slow link delays that read's failure.
Hedges still take a part of a saturated link. 32 uploads of 12 MB on such a link all succeeded.
