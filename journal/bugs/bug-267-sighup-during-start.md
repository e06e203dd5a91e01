# Bug 267: SIGHUP during the start ended a server

**Found by:** a model tester, by reading.

**Symptom:** a reload that arrived before the credentials were loaded killed the process.

**Cause:** the handler was installed after the configuration and the credentials had been read.

**Fix:** it is installed first, with those of SIGTERM and SIGINT. The signal causes a reload once the process runs.

**Tests:** `test_sighup_before_the_credentials_are_loaded_does_not_end_the_process` fails without the fix.

**Cost:** none. The instant between `exec` and the handlers remains.
