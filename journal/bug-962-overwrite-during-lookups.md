# Bug 962: every reader of an overwritten key transfers its manifest (open)

**Found by** a model tester. 256 connections repeated HEAD of one key while an object of 122,880 segments replaced it.
158 and 179 requests got 503 in two runs, on a saturated machine. 0.5.0 has it.

**Cause.** [Bug 810](bug-810-concurrent-manifest-lookups.md)'s limiter releases all waiters once a response confirms the cached version. If the overwrite
commits before their queries, each gets the new manifest.

**No fix was built.** Limiting the confirmations too would allow only four concurrent lookups of any busy key. A fix needs a
lookup that can answer "changed" without the manifest.

**Test.** `overwrite_during_lookups`, expected to fail, counts the transfers for a small object. Its `--large` shows the 503s.
