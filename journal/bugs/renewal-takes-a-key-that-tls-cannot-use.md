# A renewal took a key that TLS cannot use

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** After a renewal with a P-224 key, every new connection failed.

**Cause.** Only the length of RSA keys was checked.

**Fix.** A handshake in memory tries the new pair, in the place of that check.

**Test.** `api.TestCertificateFollowsItsFiles`.
