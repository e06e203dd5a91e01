# One helper with a slow link delayed a whole rebuild

**Found by** a rebuild on 252 storage machines ([uneven-machines.md](../uneven-machines.md)).

**How it showed.** Half of the targets ended after 26 s and the last after 34, while all but one helper were idle.

**Cause.** A target credits a chain's speed to all four helpers. In a large cluster it meets each in one group only, so it omitted the wrong ones until its guided attempts were used up.

**Fix.** A helper whose own link has a queue reports the time that its unsent bytes need.

**Tests.** `delay_covers_the_unsent_bytes_on_a_full_link` and `rate_is_known_only_after_a_recent_busy_interval_with_a_queue`. The whole effect was measured only on separate machines.
