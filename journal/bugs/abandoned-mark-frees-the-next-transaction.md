# After a `ROLLBACK` in doubt, the rest of the next transaction committed by itself

Status: fixed

**How it showed.** Over HTTP, a `COMMIT` and its `ROLLBACK` got `OUTCOME_UNKNOWN`. After the outage one call began a transaction, which an
`INSERT OR ROLLBACK` in that call ended. The `INSERT` of the next call succeeded, and was committed alone.

**Cause.** The mark that [lets a stream go on](stream-stays-in-an-ended-transaction.md) [was dropped](batch-loses-its-begin.md) when the
client ended the old transaction, but not when it went on without doing so. It then passed to the new one.

**Fix.** A stream that goes on loses the mark too (`database/stream.go`).

**Test.** `database.TestAStreamThatHasGoneOnCommitsNoRestOfItsNextTransaction`.

**Cost.** None known.

**Found by.** A tester of the fix for a batch that lost its `BEGIN`.
