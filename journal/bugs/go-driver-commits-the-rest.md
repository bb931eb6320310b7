# With the Go driver, the rest of a transaction committed by itself

Status: fixed

**How it showed.** In a `sql.Tx`, an `Exec` of two statements failed. The next `Exec` succeeded, and `Commit` failed. Only that last row was in the database.

**Cause.** `libsql-client-go` sends several statements as a batch, and adds a `ROLLBACK` for the case that one fails. That ended the transaction, or
acknowledged that it was lost, without the application's knowledge.

**Fix.** In Hrana 2, a conditional `ROLLBACK` that ends a batch after a failure counts as unasked, if the transaction began before the batch
([at first](go-text-with-a-commit-frees-its-transaction.md) only if the batch had no `COMMIT`). Statements then fail until the next `ROLLBACK` (`database/executor.go`).

**Test.** `clients.TestGoCommitsNoRestOfATransactionThatItsDriverRolledBack`, `database.TestABatchsOwnRollbackDoesNotFreeAnOuterTransaction`.

**Cost.** Whoever writes such a batch by hand in Hrana 2 must send another `ROLLBACK`, or close the stream.

**Found by.** A tester of the clients.
