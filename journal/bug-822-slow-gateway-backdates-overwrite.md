# Bug 822: a slow gateway dated an overwrite before reads of the previous version (open)

**Found by** a model tester. After an overwrite through a gateway that was 30 s slow, `If-Modified-Since` with the `Date` of an earlier read got 304,
and `aws s3 sync` never copied the new version to a mirror.

**Cause.** The fixes of [bug 23](bug-023-clock-skew.md) corrected only a fast clock. A slow one's version was dated just after its predecessor.

**Two fixes were undone.** Each made `aws s3 sync` miss changes with one wrong clock, where 0.5.0 does not.

1. No version was dated before the earlier of two replicas' clocks (6ec3f04): bugs [920](bug-920-fast-replicas-postdate-versions.md) and [922](bug-922-slow-hospital-skips-edit.md).
2. That bound applied only up to the signer's clock (17e33bb): [bug 940](bug-940-signers-date-versions-differently.md).

**Open.** `test_slow_gateway_dates_no_version_in_the_past` is expected to fail. A gateway that is behind most replicas could refuse writes instead. That was not tried,
and it would break the documented tolerance of 15 minutes.
