# In Hrana 2, a transaction that `RELEASE` had committed was said to be rolled back

Status: fixed

**How it showed.** A transaction began with `SAVEPOINT s`. A batch as the Go driver makes it had `RELEASE s`, a statement that failed, and a
conditional `ROLLBACK`. The next statement got `SQLITE_ABORT`, and `ROLLBACK` succeeded. The transaction's row was there.

**Cause.** [The fix for the Go driver](go-driver-commits-the-rest.md) took any batch without a `COMMIT` to have ended its transaction by its last step.

**Fix.** It applies only if the transaction lasted until that step (`database/executor.go`).

**Test.** A further case of `database.TestABatchsOwnRollbackDoesNotFreeAnOuterTransaction`.

**Cost.** None known.

**Found by.** A tester of the fix for the Go driver.
