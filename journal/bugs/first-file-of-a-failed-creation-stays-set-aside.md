# The file of a creation that failed stayed set aside

Status: fixed

**Found by.** The tester of known issues.

**How it showed.** A volume was restored from a moment at which creations were failing. Their empty files stayed set aside, with a warning, and `set-aside purge` took them for last copies.

**Cause.** A copy that is set aside was purged on a tombstone or a live group's word, and a creation that was abandoned has neither.

**Fix.** It is purged on the proof that a replica in service needs: the directory does not list it, and a majority of its founders have forgotten nothing and never heard that it succeeded (`setaside/setaside.go`).
Its own disk does not count among them. If two founders of three have forgotten, there is no proof, and an operator must still purge it.

**Test.** `simulation.TestTheFileOfAFailedCreationIsPurged`.

**Cost.** The log of such a copy is read at each review.
