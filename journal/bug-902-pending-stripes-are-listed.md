# Bug 902: readable objects were listed as unrecoverable until their repair by stripes (open for valid checksums)

**Found by** a model tester, with checksum errors in different stripes of three operators. Up to 20 of 24 objects were listed for seconds, without a warning.

**Cause.** A projection with a damage mark counted as absent, although its node serves its other blocks.

**Fix.** The page names the owners that report a segment as missing. `status --unrecoverable` asks them which blocks fail (`LocateDamage`), and omits the object if each stripe has four others.
Such a projection may also have wrong bytes with valid checksums. So the answer never overrides a gateway's finding or a failed repair, and only adds a warning while any failed repair is unnamed.

**Tests.** `damaged_projections_count_in_their_intact_stripes`, `owners_that_report_damage_are_asked_for_their_stripes_unless_a_gateway_found_it` and
`administrator_learns_the_unreadable_stripes_of_a_damaged_projection`. The tester's script, now `pending_repair_by_stripes --control`, listed 19 objects before, and none in three runs after.
With throttled repairs, the command listed 0 of 20 objects with disjoint damage, and all 20 with one common damaged stripe. Release 0.5.0's command, catalog and nodes each worked beside it.

**Open.** A node cannot locate wrong bytes with valid checksums, because the format has no digest per block. Those objects stay listed until their repair, now with a warning, and
`pending_repair_by_stripes` is expected to fail. Plain `status` asks no node, and still counts whole projections.

**Cost.** An optional field, and a request that earlier releases refuse. Each run of the command reads the damaged projections of the segments in question, as class Maintenance.
