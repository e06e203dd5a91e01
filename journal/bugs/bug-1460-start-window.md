# New repair connections started at the smallest window

**Found by** a trace of the delay windows on 62 machines ([uneven-machines.md](../uneven-machines.md)).

**How it showed.** Half of the windows were at their floor, even with pacing switched off.

**Cause.** The end that only sends credits had a window too. It took delayed acknowledgements for a queue, and its rate became that of new connections.
That rate was also multiplied by the minimum round trip, although pacing divides by the smoothed one.

**Fix.** A window is updated only after 32 KiB. A new one gets the other's excess over the minimum round trip as well.

**Tests.** `end_that_sends_only_credits_is_not_updated` and `new_window_starts_at_the_recent_rate_of_another`.
