# A read-only transaction missed a write that was acknowledged before its first statement

Status: fixed

**How it showed.** `BEGIN TRANSACTION READONLY`, or any `BEGIN` of a read-only token, was sent alone. A write was acknowledged. The
transaction's first statement did not show it, unlike SQLite's and unlike any other transaction's.

**Cause.** The snapshot was taken by the call that had the `BEGIN`.

**Fix.** Such a transaction lives in its baton alone until its first statement. Whichever node leads then takes the snapshot, and has it
confirmed. A deferred transaction that begins on a reader, and has had no statement, goes back to the writer.

The first fix left two ways to it. A read-only token's transaction that began with `SAVEPOINT` took its snapshot there: its baton now
carries that statement. And a deferred one stayed on a snapshot after a long call that only described statements.

**Test.** `database.TestATransactionTakesItsSnapshotAtItsFirstStatement`, `database.TestASavepointThatBeginsAReadOnlyTransactionTakesNoSnapshot`,
`database.TestADeferredTransactionStaysOnNoSnapshotBeforeItsFirstStatement`.

**Cost.** The first statement waits for a majority. Batons have a new flag, which an older node refuses. Until its first statement the
transaction holds nothing, so it does not time out.

**Found by.** The search for bugs in 31ebb87.
