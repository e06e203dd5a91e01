# Bug 787: after a restore, a revoked node's groups go to nodes that do not store them

**Found by** a model tester. A node was revoked after the backup. After the restore, its siblings' disks grew from 78% to up to 96%. Redundancy returned.

**Cause,** by reading. Processes bring the revocation back before the holders have listed their groups, and a later registration moves nothing.

**Open.** No fix was tried. That registration could take the groups, which would also address the limit of [bug 785](bug-785-restore-overfills-marked-in-node.md).
`revocation_before_the_registration_assigns_the_stored_groups` is expected to fail.
