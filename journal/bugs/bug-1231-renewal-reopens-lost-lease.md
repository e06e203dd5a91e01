# Bug 1231: a renewal reopened a lease that a rollback had lost

**Found by** reading, while fixing [bug 1230](bug-1230-command-counts-as-report.md). It was not run on processes.

**Cause.** One command both opened and renewed a lease. The gateway reports within a second and renews every ten, so the lease reopened after the report. A report covers
only earlier leases, so the lease's lost writes were dead once it closed.

**Fix.** From level 10 a gateway renews with `RenewOpenLease`, which a catalog without the lease refuses.

**Test.** `renewal_does_not_reopen_a_lease_that_a_rollback_has_lost`.
