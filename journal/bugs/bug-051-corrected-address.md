# Bug 51: a corrected host address is ignored

**Found by** a model tester (`catalog/corrected_host_address_is_ignored`). The leader dialled the mistyped port until its restart.

**Cause.** Replicas and clients kept every known address, not only configured ones.

**Fix.** A newer map replaces a learned address.

**Test.** `corrected_address_of_a_new_host_is_used` fails without the fix. The script passes.
`map_corrects_a_learned_address_and_no_configured_one` covers clients.
