# A full disk ends reports whose replica has moved or been replaced

Status: open

**Found by.** A tester of the fix for [a full disk that ends reports](bug-full-disk-ends-snapshots.md).

**How it showed.** While disks filled and emptied, a replica fell behind and was replaced by a copy. The read-only transactions on it got `NOT_APPLIED`.

**Cause.** They keep the replica's deleted file, whose room the log and the next checkpoints need.

**What was tried.** [They now go on](bug-moved-replica-ends-its-snapshots.md) wherever the disk has room. Left to try: move that file into memory, as is done
with hot files. It must then fit into the snapshots' 128 MiB, and wait for any checkpoint that still writes to it.

**Test.** `pages.TestASnapshotOutlastsItsReplicaOnAFullDisk`, which is expected to fail.

**Cost.** None known.
