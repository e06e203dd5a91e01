# Bug 105: closed leases, and groups from before a restore, are kept without a bound

**Found by** a model that read the code.

**Cause.** Without a lease's row, its deleted segments would be `Unknown` to a node that returns late. A restored map releases no earlier owner.

**Open.** There was no time for a fix.

**Expected failure:** `closed_leases_do_not_grow_the_state`.

**Groups from before a restore** stay until their objects are deleted. The restore may be repeated from a later archive that names this node
as the owner, and a node cannot know that it is final. No release was tried. `node_deletes_a_confirmed_group_from_before_a_restore` is expected to fail.
