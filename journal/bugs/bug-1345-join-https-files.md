# Bug 1345: `join` used its token before it checked the HTTPS files

**Found by** a model tester. With swapped files, `join` exited with 0, and the gateway then failed with "no items found".

**Cause.** `join` only checked that the files existed.

**Fix.** It loads the pair with the gateway's function before it installs anything of it. The errors name encrypted keys, other encodings and a certificate of another key.

**Tests.** `joined_cluster_serves_beyond_the_expiry_of_its_first_certificates` first joins with wrong files.
