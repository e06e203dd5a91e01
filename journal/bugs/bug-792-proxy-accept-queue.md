# Bug 792: a PUT that is abandoned in HAProxy's accept queue undoes a newer write

**Found by** a model tester, with the settings of [bug 714](bug-714-abortonclose.md) and a frontend at `maxconn`. With pauses of HAProxy of 20 ms, 92 of 100 writes were undone.

**Cause.** At that limit connections wait in the kernel, where no timeout applies.

**Fix.** The documented settings reject connections below the limit. The gateway is unchanged, so [bug 340](bug-340-queued-write.md) stays open for other settings.

**Test.** The second run of `documented_proxy_settings` fails without the rule.

**Cost.** A client beyond the limit loses its connection instead of waiting.
