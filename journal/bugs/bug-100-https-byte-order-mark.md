# Bug 100: HTTPS files with a byte order mark did not load

**Found by:** an earlier model tester (`earlier/stress_tls_files_with_byte_order_mark`).

**Symptom:** the gateway did not start, or served its chain without an appended issuer.

**Cause:** the PEM parser of rustls finds a block only at the start of a line.

**Fix:** byte order marks are removed, and joined blocks are separated, before the file is parsed.

**Failed attempt:** the `pem` crate finds such blocks. But a model tester showed that it refuses an empty line in a block, and
accepts a truncated chain. `certificate_chain_loads_whole_or_not_at_all` covers both.

**Tests:** `test_files_with_byte_order_marks_load_with_the_whole_chain` fails on 0.3.0. The script passes.

**Cost:** none.
