# An operator ID was issued twice, and one operator stored two slots

**Found by** a model tester: `operator-id-reuse`. After `trust/root` and the catalog were restored from before an enrolment, the next operator got
the forgotten one's ID, whose certificate was still valid.

**Cause.** IDs were consecutive.

**Fix.** An operator that is enrolled with `--slot` gets the slot's number, so that ID never has another slot. Any other gets one of 100 million
IDs from a hash of its key. If both copies forget a grant, the Trust can still give that same operator another slot: nothing remembers the first.

**Tests.** `outdated_records_do_not_reuse_an_operator_id`. `outdated_records_reuse_no_operator_id_and_grant_no_second_slot` expected the
colliding enrolment to be refused, and now expects a different ID.

**Result.** The script passes.

**Cost.** New standby operators have IDs of up to nine digits.

**Second fix.** The claim that nothing remembers the first grant was wrong: every node and gateway has had it in a map. They now record each
verified grant in their safety records and use no later one for that operator, also after a restart. `operator replace` asks up to four nodes of each
operator, and copies a grant that it finds into the Trust's records.

**Test.** `nodes_remember_a_grant_that_the_trust_and_the_catalog_have_lost` fails with release 0.4.0. The script `forgotten_grant_second_slot` passes.

**Costs.** A new request, which older nodes refuse, and about 100 bytes per operator in the safety records. `operator replace` waits 2 s if a node is silent.
If it reaches no node it signs the grant, and the nodes then refuse to send that operator the second slot.
