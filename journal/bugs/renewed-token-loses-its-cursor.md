# A socket that had renewed its token lost its cursor

Status: fixed

**Found by.** The tester of the fixes to access, which had caused it.

**How it showed.** After a timely second hello, the first token expired, and the rows of a committed `DELETE RETURNING` never came.

**Cause.** A cursor was judged only by the token that had opened it.

**Fix.** It expires with the later of that token and the socket's latest. A revocation of the first still ends it.

**Test.** `security.TestACursorOutlastsATokenThatItsSocketHasRenewed`.

**Cost.** None.
