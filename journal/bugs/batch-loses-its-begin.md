# After a `ROLLBACK` in doubt, half of an atomic batch was committed

Status: fixed

**How it showed.** With `@tursodatabase/serverless`, a `COMMIT` and its `ROLLBACK` got `OUTCOME_UNKNOWN`. After the outage the application prepared a statement, and
sent a batch in `"write"` mode whose second statement failed. The first was committed.

**Cause.** [The fix for a stream that stayed in an ended transaction](stream-stays-in-an-ended-transaction.md) lets the next statement go on in autocommit
mode. But a call without a statement, such as a `describe`, was told that a transaction was open, so the client left `BEGIN` out.
That fix's mark also outlived a `ROLLBACK`, and freed a later transaction of the same call that had failed.

**Fix.** Such a stream says that it is in autocommit mode for as long as it has the mark, and loses the mark with the transaction.

**Test.** `database.TestAStreamThatWillGoOnSaysThatItIsInAutocommitMode`, `database.TestARollbackInDoubtCountsForNoLaterTransaction`.

**Cost.** None known.

**Found by.** A tester of the fix for a stream that stayed in an ended transaction.
