# After a `ROLLBACK` in doubt, stored SQL got `TRANSACTION_COMMITTED` for good

Status: fixed

**How it showed.** Over HTTP, a `COMMIT` and its `ROLLBACK` got `OUTCOME_UNKNOWN`, and the stream said that it was in autocommit mode. After the outage, an `INSERT` that was
named by its `sql_id` got `TRANSACTION_COMMITTED` each time, and never ran. Sent as text, it ran.

**Cause.** [A stream goes on](stream-stays-in-an-ended-transaction.md) without such a transaction unless its next statement asks about it. All stored SQL counted as asking.

**Fix.** Stored SQL counts as its text, also if the same call has stored it. Only an id with no text still counts as asking (`database/stream.go`).

**Test.** `database.TestStoredSQLCountsAsItsTextAfterARollbackInDoubt`.

**Cost.** None known.

**Found by.** A tester of the clients.
