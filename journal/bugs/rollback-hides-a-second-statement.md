# In a transaction that has ended, what follows a ROLLBACK succeeds without running

Status: fixed

**Found by.** A tester of the clients.

**How it showed.** A stream whose transaction was lost sent `ROLLBACK; INSERT ...` as one statement. It succeeded, and inserted nothing. On any other stream that text gets `SQL_MANY_STATEMENTS`.

**Cause.** A statement for a transaction that has ended is not compiled, and was judged by its first words alone.

**Fix.** A `ROLLBACK` or `COMMIT` counts there only if nothing follows it. Otherwise it fails as any other statement does. A `sequence` runs each of its statements, as before.

**Test.** `database.TestAnEndedTransactionTakesNoROLLBACKWithMoreBehindIt`.

**Cost.** None.
