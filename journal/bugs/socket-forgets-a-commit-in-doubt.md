# A WebSocket denied a transaction that had committed

Status: fixed

**How it showed.** `COMMIT` and `ROLLBACK` got `OUTCOME_UNKNOWN`. After the outage a `SELECT` succeeded, where `TRANSACTION_COMMITTED` was due, and the next
`ROLLBACK` got `SQLITE_ERROR`, which means that nothing was committed. The row was there.

**Cause.** [The fix for a stream that stayed in an ended transaction](stream-stays-in-an-ended-transaction.md) is for a client that asks `get_autocommit`
behind its `ROLLBACK`. A socket adds that request to every call by itself.

**Fix.** That rule holds only over HTTP.

**Test.** `database.TestASocketDoesNotGoOnAfterARollbackInDoubt`.

**Cost.** None known.

**Found by.** A tester of the fix for a stream that stayed in an ended transaction.
