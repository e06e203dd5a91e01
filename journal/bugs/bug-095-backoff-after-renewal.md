# Bug 95: replacing an authority key stopped its gateways for 10 s

**Found by:** a model tester (`upgrade/renewed_gateway_backs_off_after_key_revocation`).

**Symptom:** renewed gateways answered 503 with `CertificateRevoked` after the old key was revoked.

**Cause:** pooled connections kept the old certificate. When peers closed them as revoked, the dialer waited 10 s.

**Fix:** `replace_credentials` retires every pool. Open streams continue, and later ones dial with the new certificate.

**Tests:** `stream_opened_after_a_renewal_outlasts_the_revocation_of_the_old_authority`. The script passes.

**Cost:** one handshake per pool after a renewal.
