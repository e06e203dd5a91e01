# Bug 33: one bad sector on each of two helpers blocked a repair

**Found by:** a model tester, with `repair/sector_errors_prevent_stripe_repair`. All 56 attempts in 60 s ended as `refused`.

**Cause:** a helper reported `EIO` as `Unavailable`, which the target takes for a refusal. Only a missing block starts a repair by stripes.

**Fix:** the reads of a repair batch report a media error as `Corrupt`. Gateways still get `Unavailable`, so an audit finds no wrong projection.

**Test:** `projection_is_restored_from_two_sources_with_different_unreadable_sectors` times out without the fix. The script passes.

**Cost:** none. A helper of release 0.3 still reports a refusal.
