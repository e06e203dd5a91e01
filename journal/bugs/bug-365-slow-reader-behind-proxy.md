# Bug 365: behind a proxy, a reader above the minimum rate was cut off

**Found by:** a tester, a model, with HAProxy: 6 of 8 readers at up to twice `min_bytes_per_second`.

**Cause:** the fix of [bug 97](bug-097-reader-above-minimum-rate.md) credits the peer's receive window. A proxy's window stays small,
while its send buffer of 4 MB accepts data in bursts of over 1 MB.

**Fix:** a connection's bytes from the 2nd to the 4th MiB count as credit too. A direct client that never reads takes far less, and gains nothing.

**Test:** a test of that formula failed without the fix; [bug 572](bug-572-proxy-with-small-send-buffer.md) replaced both. The tester's script passed twice.

**Cost:** a client that stops after 4 MiB stays for at least 9.5 minutes with the defaults. A proxy with a send buffer above
6 MiB needs a lower `min_bytes_per_second`.
