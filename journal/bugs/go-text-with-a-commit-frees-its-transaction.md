# With the Go driver, the rest of a transaction committed by itself after a text with a `COMMIT`

Status: fixed

**How it showed.** In a `sql.Tx`, an `Exec` of `BEGIN; INSERT …; COMMIT` failed, since a transaction was open. The next `Exec` succeeded, and `Rollback` failed.
Only that last row was in the database. Any text that failed before its `COMMIT` did the same.

**Cause.** [The fix for the driver's own `ROLLBACK`](go-driver-commits-the-rest.md) left out batches with a `COMMIT`, whose `ROLLBACK` it took for the
application's. The driver adds one to those too.

**Fix.** It applies to any batch whose last step ends a transaction that began before it (`database/executor.go`).

**Test.** Further cases of `clients.TestGoCommitsNoRestOfATransactionThatItsDriverRolledBack` and `database.TestABatchsOwnRollbackDoesNotFreeAnOuterTransaction`.

**Cost.** Whoever ends an interactive transaction in Hrana 2 with a batch of `COMMIT` and a conditional `ROLLBACK` must, if it fails, send another `ROLLBACK` or close the stream.

**Found by.** A tester of the clients.
