# A full disk ends reports whose replica has moved or been replaced

Status: fixed

**Found by.** A tester of the fix for [a full disk that ends reports](full-disk-ends-snapshots.md).

**How it showed.** While disks filled and emptied, a replica fell behind and was replaced by a copy. The read-only transactions on it got `NOT_APPLIED`.

**Cause.** They keep the replica's deleted file, whose room the log and the next checkpoints need.

**Fix.** On a full disk that file moves into memory, as hot files do, with one copy for each checkpoint that is still read (`pages/holdings.go`). It must fit
into what is left of the snapshots' 128 MiB, and is the first to give way if others need that. If it can be kept nowhere, as with a database of over 128 MiB, its
snapshots are [still ended](full-disk-ends-snapshots-of-a-large-removed-replica.md): to leave it would let one tenant's transaction stop the writes of all others.

**Test.** `pages.TestASnapshotOutlastsItsReplicaOnAFullDisk`, `TestADiscardedStoreInMemoryGivesWayToOthers` and `TestAMoveIsNoFailedSyncToAFold`.

**Cost.** A full disk gets such a file's room back only after one reading of it. Each read of `NAME.db` takes a shared lock, which was not measured.
