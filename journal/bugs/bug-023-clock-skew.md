# Date conditions confirmed a superseded version

**Found by:** a model tester, with `s3/clock_skew_gives_stale_not_modified`: after an overwrite through a gateway that
was 2 minutes slow, `If-Modified-Since` got 304.

**Cause:** `Last-Modified` was the writing gateway's clock, whatever the replaced version's time.

**Fix:** from feature level 4, a row also has the catalog's time of its commit. The catalog advances the last version's
time by what has elapsed since, up to the next whole second, and refuses a version with an earlier second. The gateway
seals the manifest again with the time from that refusal. A delete marker keeps both times. Always requiring a later
second would move a busy key into the future without a bound; the catalog's own time stops without a leader.

**Test:** `modification_time_of_a_key_advances_whatever_the_gateways_clocks` and
`overwrite_is_not_dated_before_a_version_from_a_faster_clock`. The script passes.

**Cost:** 9 bytes per object, a new refusal, and a second commit for an overwrite from a slow clock. Two versions within
one second still share a date, as HTTP dates imply. A bucket that is deleted and created again starts afresh.

**After the first fix,** a model tester found that overwrites under a second apart never advanced the time, because the
refusal's time was rounded. It no longer is, and that script passes. The tester also showed a cost: after one PUT from a
fast clock, the key's later versions are dated in the future too, so `aws s3 sync` skips a change of equal size until
the real time catches up. An earlier date would bring back the wrong 304 for a client that holds the future one.

**The fix of that regression** keeps the future date from being stored. `GetPosition`, which every write sends, now returns the
replica's wall clock, or the catalog's time if that is later, and the gateway takes the earlier of that and its own. No log
entry changes. `test_fast_gateway_dates_no_version_in_the_future` fails on 0.4.0, and both scripts pass.

A future date now needs a fast gateway and also a fast replica, or a catalog that was created by one. One slow replica then dated
versions back ([bug 450](bug-450-slow-replica-backdates-versions.md)). Dates that 0.4.0 stored stay.
