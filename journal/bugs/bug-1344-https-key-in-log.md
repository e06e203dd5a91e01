# Bug 1344: a malformed HTTPS key was written to the log

**Found by** a model tester. A PEM key on one line appeared in the log as a list of decimal bytes.

**Cause.** The PEM parser's error contains the rest of the `BEGIN` line.

**Fix.** Each error has a fixed message. The same holds where a key can be passed by mistake: the certificate file, a bundle, a signing request, a CA file and a configuration file. The keyring and `key.pem` already had fixed messages.

**Tests.** `errors_do_not_depend_on_the_key`, `syntax_error_quotes_no_private_key`.
