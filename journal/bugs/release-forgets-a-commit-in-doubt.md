# After a `ROLLBACK` in doubt, `RELEASE` denied a transaction that had committed

Status: fixed

**How it showed.** Over HTTP, the `RELEASE` that ended a transaction, and then a `ROLLBACK`, got `OUTCOME_UNKNOWN`. After the outage the same `RELEASE`, or
a `ROLLBACK TO`, got `SQLITE_ERROR`, which means that nothing was committed. The row was there.

**Cause.** [A stream goes on](stream-stays-in-an-ended-transaction.md) without such a transaction unless its next statement asks about it. Only a plain
`COMMIT` or `ROLLBACK` counted as asking.

**Fix.** So do `RELEASE`, `ROLLBACK TO` and a `COMMIT` with a name, none of which could succeed outside a transaction (`database/stream.go`).

**Test.** `database.TestWhateverMayEndAnAbandonedTransactionLearnsThatItCommitted`.

**Cost.** None known.

**Found by.** A tester of the fix for a shell that forgot a `COMMIT` in doubt.
