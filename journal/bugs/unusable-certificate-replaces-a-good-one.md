# An unusable certificate replaced a good one

Status: fixed

**Found by.** The tester of access.

**How it showed.** After a renewal with an expired certificate, a 512-bit key or a file that was cut short, every new connection failed, and the log said only that it was loaded.

**Cause.** A pair was taken if its two halves matched.

**Fix.** The node keeps the old pair in those three cases, and logs why.

**Test.** `api.TestCertificateFollowsItsFiles`, for the first and the last.

**Cost.** None.
