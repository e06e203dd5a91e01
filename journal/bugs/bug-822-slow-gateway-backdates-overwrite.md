# Bug 822: a slow gateway dated an overwrite before reads of the previous version (partly open)

**Found by** a model tester. After an overwrite through a gateway that was 30 s slow, `If-Modified-Since` with the `Date` of an earlier read got 304,
and `aws s3 sync` never copied the new version to a mirror.

**Cause.** The fixes of [bug 23](bug-023-clock-skew.md) corrected only a fast clock. A slow one's version was dated just after its predecessor.

**Two fixes were undone.** Each made `aws s3 sync` miss changes with one wrong clock, where 0.5.0 does not.

1. No version was dated before the earlier of two replicas' clocks (6ec3f04): bugs [920](bug-920-fast-replicas-postdate-versions.md) and [922](bug-922-slow-hospital-skips-edit.md).
2. That bound applied only up to the signer's clock (17e33bb): [bug 940](bug-940-signers-date-versions-differently.md).

**Fix.** No date changes. The gateway refuses a write while its clock is over 3 s behind both the request's signed date and the wall clocks of most replicas.
Each of those times counts from its arrival, so a delay can only hide a lag. `GetPosition` returns the wall clock separately, because one fast first leader
leaves the catalog's time ahead on every replica.

**Tests.** `test_slow_gateway_dates_no_version_in_the_past[correct]` fails without the fix. It now also accepts a 503 without effect.
`write_is_refused_only_if_its_signer_and_most_replicas_are_ahead` and `delay_of_the_replicas_causes_no_refusal` use simulated time.
In the tester's script the overwrite gets 503; repeated on the other gateway, it reaches the mirror.

**Cost.** Such a gateway takes no uploads from clients with a correct clock, where it tolerated 15 minutes. A client with a fast clock causes one query per replica
every 10 s, and its write waits for up to 5 s if the replicas that answer do not decide the majority.

**Still open** (the test's cases `slow` and `presigned`): writes that carry no correct date, and lags under 4 s, because a signed date is rounded down.
An SDK that adopts the gateway's `Date` for its retry is such a client. Refusing on the replicas' clocks alone would cover them. It would also stop every upload of a hospital
whose clients and gateways share a slow clock, and of all hospitals beside three fast replicas, although neither gives a wrong answer.
