# Bug 787: after a restore, a revoked node's groups go to nodes that do not store them

**Found by** a model tester. A node was revoked after the backup. After the restore, its siblings' disks grew from 78% to up to 96%. Redundancy returned.

**Cause,** by reading. Processes bring the revocation back before the holders have listed their groups, and a later registration moved nothing.

**Fix.** That of [bug 786](bug-786-restore-after-deletions-shares-host.md): the groups wait for a holder, or for a node that has been healthy for `mark_in_delay`, and a later list moves them too.

**Test.** `revocation_before_the_registration_assigns_the_stored_groups` fails without the fix.
