# Bug 924: one slow replica disables the correction of a slow gateway

**Found by** a model tester, as the rest of [bug 822](bug-822-slow-gateway-backdates-overwrite.md). With both 600 s slow, the version was dated 600 s in the past.

**Cause.** The comparison ends when the replica that answers agrees with the gateway.

**Result.** The correction was undone. The refusal that replaces it asks every replica, so two slow ones do not disable it
(`write_is_refused_only_if_its_signer_and_most_replicas_are_ahead`).
