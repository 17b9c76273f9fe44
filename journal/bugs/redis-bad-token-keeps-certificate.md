# A revoked token fell back to the caller's certificate

**How it showed.** A write that was `NOPERM` succeeded after the revocation.

**Found by.** An independent review of the clients.

**Cause.** A failed `AUTH` left the login as it was.

**Fix.** It leaves none, even if it is malformed.

**Test.** `TestAFailedAuthTakesAwayWhatACertificateAllowed`, `TestAMalformedAuthTakesAwayRightsToo`.
