# A script that failed did not say that it had committed its first statements

Status: fixed

**Found by** the tester of clients.

**How it showed.** A script, or a batch without a transaction, got a plain `SQLITE_CONSTRAINT`. Sent again, it doubled its first write.

**Cause.** `not_undone` spoke only of the statement that failed.

**Fix.** It is set whenever the request has committed anything, and the message of a script says so.

**Test.** `TestAScriptThatFailsSaysIfItHasCommittedAnything`.

**Cost.** None.
