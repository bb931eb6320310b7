# A replica that moved still ended a read-only transaction whose files were closed

Status: fixed

**Found by.** A tester of the fix for [a moved replica that ends an unread snapshot](moved-replica-ends-an-unread-snapshot.md).

**How it showed.** A node with a limit of 1,024 descriptors had some 450 replicas in use. One call had an `UPDATE` that changed no byte,
`BEGIN TRANSACTION READONLY` and a `SELECT`. The leadership went elsewhere, the node was drained, and the next call got `NOT_APPLIED`.
With a higher limit, or without the drain, the transaction went on.

**Cause.** The node had closed the database's files to save descriptors, and the writer had the pages in memory. So nothing opened the
snapshot's files before they were deleted.

**Fix.** The turn that pins a snapshot for a later call also opens its files (`database/turn.go`). If that fails, as with no descriptor left, a move can still end it.

**Test.** `database.TestATransactionThatBeganOnClosedFilesOutlastsItsReplica`.

**Cost.** Such a call may wait for the files to be opened, as its next one would have.
