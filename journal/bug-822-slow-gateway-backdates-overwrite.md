# Bug 822: a slow gateway dated an overwrite before reads of the previous version

**Found by** a model tester. After an overwrite through a gateway that was 30 s slow, `If-Modified-Since` with the `Date` of an earlier read got 304,
and `aws s3 sync` never copied the new version to a mirror.

**Cause.** The fixes of [bug 23](bug-023-clock-skew.md) corrected only a fast clock. A slow one's version was dated just after its predecessor.

**Fix.** A gateway that is over 0.5 s behind a replica asks two, and dates no version before the earlier of their clocks. `GetPosition` returns the
replica's wall clock in a new field. The existing one includes the catalog's time, which one fast replica can have set for all.

**Tests.** `test_slow_gateway_dates_no_version_in_the_past` fails on 0.5.0. `modification_time_is_clamped_to_the_clocks_of_two_replicas` and
`one_fast_clock_dates_no_version_in_the_future` cover the bounds.

**Cost.** 9 bytes per response, and the costs of bugs [450](bug-450-slow-replica-backdates-versions.md) and [552](bug-552-clock-query-timeout.md) for a slow clock too.
A replica of 0.5.0 corrects nothing. Bugs [920](bug-920-fast-replicas-postdate-versions.md), [922](bug-922-slow-hospital-skips-edit.md) and [924](bug-924-slow-gateway-and-replica.md) followed.
