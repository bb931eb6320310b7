# A replica that moved, or caught up by a copy, ended its reports and read-only transactions

Status: fixed

**Found by.** A tester of the fix for [a full disk that ends reports](full-disk-ends-snapshots.md).

**How it showed.** Thirty databases each had a read-only transaction open while two nodes joined. The 14 whose replica moved away got `NOT_APPLIED`, though
every node could be reached. So did one whose node was paused while writes outran the log.

**Cause.** The replica's file was closed before it was deleted, and that ended all its snapshots.

**Fix.** Those for SQL, [read or not](moved-replica-ends-an-unread-snapshot.md), keep the deleted file open, and go on. It counts among the files that snapshots keep (`pages/holdings.go`,
`replica/files/lifecycle.go`). Their calls still pass the leader, so a deleted database answers none. At first [a full disk](full-disk-ends-snapshots-of-a-removed-replica.md) still ended them.

**Test.** `files.TestAQueryOutlastsItsFile` and `pages.TestASnapshotOfADiscardedStoreIsCountedAndGivesWay`.

**Cost.** A disk with room gets the old file's space back only when those transactions end. A report that is running when its database is deleted runs to its end.
