# Bug 572: a proxy with a small send buffer still got its readers cut off

**Found by** a model tester, in a check of [bug 365](bug-365-slow-reader-behind-proxy.md). Behind HAProxy with an MTU of 1500, 1 to 9 of 60 readers above
`min_bytes_per_second` got a truncated response.

**Cause.** Only bytes beyond 2 MiB counted as credit. With that MTU the proxy's send buffer stayed at 0.7 to 1.45 MB, and a third of it can take longer
than `body_timeout` to drain. This is inferred from the buffer sizes.

**Fix.** Half of the bytes beyond 512 KiB count, up to the same 2 MiB. With the default limits that covers a third of any buffer of up to 4 MiB.

**Tests.** `client_has_time_to_drain_a_third_of_what_a_proxy_may_have_buffered` fails without the fix. It and `credit_for_a_proxy_starts_at_512_kib_and_is_bounded`
replace the test of the old formula. The tester's script passed once, which proves little for so rare a failure.

**Cost.** A client that stops after 0.5 to 3.5 MiB keeps its connection up to 192 s longer with the defaults.
