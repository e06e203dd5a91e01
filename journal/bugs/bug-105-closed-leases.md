# Bug 105: closed leases, and groups from before a restore, are kept without a bound

**Found by** a model that read the code.

**Cause.** Without a lease's row, its deleted segments would be `Unknown` to a node that returns late. A restored map releases no earlier owner.

**Closed leases: reduced, and open.** A failed write no longer rotates the lease ([bug 93](bug-093-broken-uploads.md)), so a gateway leaves about 100 bytes
every 5 minutes or 20,000 requests, instead of every 10 s. Trimming was designed and not built. A lease ID would have to carry its age, so that an absent old
lease means `Dead`. But a lease that an undetected rollback has lost is absent too, and nodes would then delete the only copy of its acknowledged writes.

Removing only the leases that no segment row refers to would need no age, and was rejected too. Their segments become `Unknown`, so a node
that returns late keeps whole projections for good, to save 100 bytes. And a delayed `RenewLease` would reopen the lease without its
outcomes, so a delayed mutation could take effect twice.

Treating an absent lease as dead "in a catalog that never lost commits" was reconsidered with feature level 7, and left out. A rollback can still lose unsettled commits, a lease's among them,
and stay unreported while its gateway is down. The rows cost about 10 MB per gateway and year.

In release 0.10.0 the opening of a lease is [settled](bug-1541-lost-lease.md), which removes the objection of the undetected rollback. Nothing was built, for two reasons.
With random IDs, any record that tells n closed leases from lost ones grows with n. And IDs that carry an incarnation and a commit index would bound it, but would make a node
delete on the absence of a row, which I13 forbids, and would shorten the random part that keeps segment IDs unique.

**Expected failure:** `closed_leases_do_not_grow_the_state`.

**Groups from before a restore** stay until their objects are deleted. The restore may be repeated from a later archive that names this node
as the owner, and a node cannot know that it is final. The new owner's confirmation is not enough, because that archive may have revoked it. No release was tried. `node_deletes_a_confirmed_group_from_before_a_restore` is expected to fail.
