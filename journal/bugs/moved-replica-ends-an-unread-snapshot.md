# A replica that moved still ended a read-only transaction that began after a write

Status: fixed

**Found by.** A tester of the fix for [a moved replica that ends its snapshots](moved-replica-ends-its-snapshots.md).

**How it showed.** One call had an `UPDATE`, `BEGIN TRANSACTION READONLY` and a `SELECT`. Its node was drained, and the next call got `NOT_APPLIED`.
Without the `UPDATE`, or with a second call before the drain, the transaction went on.

**Cause.** Such a first call runs on the writer, so its snapshot is not read until the second. Only snapshots that had been read outlasted their file.

**Fix.** Any does whose files are open, whoever opened them (`pages/holdings.go`). That left a snapshot whose files the node had closed to save
descriptors, which is [now opened when it is pinned](moved-replica-ends-a-snapshot-of-closed-files.md).

**Test.** `pages.TestAnUnreadSnapshotOutlastsADiscardedStore`. In `TestASnapshotOfADiscardedStoreIsCountedAndGivesWay`, an uncommitted snapshot
takes the place of the unread one, which asked for the bug.

**Cost.** None known.
