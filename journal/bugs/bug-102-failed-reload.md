# Bug 102: a failed reload of the keyring was never retried

**Found by:** a model tester (`reports/failed_keyring_reload_is_not_retried`).

**Symptom:** after 2 s without free file descriptors, a gateway never loaded an added key.

**Cause:** `watch_files` recorded a file's version as loaded although the reload had failed. The HTTPS files use the same
code.

**Fix:** it retries at each poll, and logs one error per version.

**Tests:** `failed_reload_is_retried_until_it_succeeds`. The script passes.

**Cost:** none.
