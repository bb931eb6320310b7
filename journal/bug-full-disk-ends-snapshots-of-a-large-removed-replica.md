# A full disk ends reports of a large database whose replica has moved or been replaced

Status: open

**Found by.** A tester of the fix for [a full disk that ends reports of a removed replica](bug-full-disk-ends-snapshots-of-a-removed-replica.md).

**How it showed.** A client was in `BEGIN TRANSACTION READONLY` on a database of 205 MB. Its node was drained, and then that node's disk was filled to the last 8 MiB.
The next statement got `NOT_APPLIED`, which said that the database had changed too much. With 41 or 111 MB, or with room on the disk, the transaction went on.
Nothing is lost or read wrongly. But it was promised that such a transaction is lost only if its node cannot be reached.

**Cause.** The snapshot keeps the replica's deleted file. A full disk needs that room back, and the file does not fit into what is left of the snapshots' 128 MiB of memory.
A smaller one may not either, beside other databases' snapshots, or with one copy for each checkpoint that is still read.

**What was tried.** Nothing more was built. To leave the file on a full disk would let one tenant's transaction stop the writes of all others, and more memory only moves
the limit. Left to try: hand the snapshot to a node that has room.

**Test.** `pages.TestALargeSnapshotOutlastsItsReplicaOnAFullDisk`, which is expected to fail.

**Cost.** None known.
