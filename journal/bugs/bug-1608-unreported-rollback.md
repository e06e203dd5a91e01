# Bug 1608: a rollback counted only once its gateway had reported it

**Found by** a model tester, three times. Two catalog disks are rolled back, and the gateway that made the lost commit is down.

- A lifecycle rule destroyed a version whose undeletion was lost.
- An empty bucket with Object Lock was replaced by a plain one, and an erasure then destroyed its lost COMPLIANCE write.
- A lost version's date got 304, and a resumed download joined two versions.

**Cause.** All three asked `find_last_loss`, which knows only restores and reports.

**Fix.** A rollback needs a restart of the catalog, which changes the lease record's `restart_epoch`. That commit records each gateway with an open lease, and the gateway's complete report
removes it. Meanwhile the restart counts as a loss of its hospital (`restarts.rs`, level 10).

| Option | Verdict |
|---|---|
| Settle undeletions too, as rules, tags and locks are | Done too, as bug 1548, but it leaves dates and buckets |
| Count every unconfirmed election | One stopped gateway would pause rules after each ordinary election, and each lookup would decode up to 1,024 branches |
| Count every registered gateway | A retired one that nobody has revoked would pause rules at each restart |

**Cost.** A lookup reads one more row, which is normally empty. If a gateway dies with the whole catalog and stays down, its hospital's rules are paused until they are put again, and dates
between an older version and the restart get 200 or 412.

**Tests.** Those of `state_machine/restarts.rs`, and `test_confirmed_disks_count_as_a_loss_until_every_gateway_has_reported`.

**Three more finds** by a model tester, on the first fix:

- It kept one lease per gateway, so the lease of a running command hid that of its dead gateway. Each lease is now recorded, and no expiry is applied while any is unconfirmed.
- A command that used a stopped gateway's identity paused the rules for good. The closure of a lease carries its positions, so it now confirms that lease.
- `catalog confirm-disk` restarts the catalog without a new epoch. A report to the leader left a gap of half a second, so a confirmation now [starts an epoch](bug-1764-confirmed-disk-skips-fence.md).
