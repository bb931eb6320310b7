# A full disk ends reports of a large database whose replica has moved or been replaced

Status: fixed

**Found by.** A tester of the fix for [a full disk that ends reports of a removed replica](full-disk-ends-snapshots-of-a-removed-replica.md).

**How it showed.** A client was in `BEGIN TRANSACTION READONLY` on a database of 205 MB. Its node was drained, and then that node's disk was filled to the last 8 MiB.
The next statement got `NOT_APPLIED`, which said that the database had changed too much. With 41 or 111 MB, or with room on the disk, the transaction went on.
Nothing is lost or read wrongly. But it was promised that such a transaction is lost only if its node cannot be reached.

**Cause.** The snapshot keeps the replica's deleted file. A full disk needs that room back, and the file does not fit into what is left of the snapshots' 128 MiB of memory.
A smaller one may not either, beside other databases' snapshots, or with one copy for each checkpoint that is still read.

**Fix.** The replica had that room before it left, so its snapshots get a lease on it (`files/lease.go`). They still move into memory if they fit. Otherwise they stay on the disk for up to five minutes, which is five times
what a report may take. A lease without an end would let one tenant's transaction stop the writes of all others.

**Test.** `pages.TestALargeSnapshotOutlastsItsReplicaOnAFullDisk`, `files.TestAMovedReplicaKeepsItsRoomForATransactionForSomeMinutes`.

**Cost.** Moving a large database off a full disk frees its room only when its transactions have ended, or after those five minutes.
