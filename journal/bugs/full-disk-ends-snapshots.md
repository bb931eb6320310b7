# A full disk ends reports and read-only transactions

Status: fixed

**Found by.** A tester of the fix for [snapshots that filled disks](tenant4-snapshots-keep-hot-files.md).

**How it showed.** A read-only transaction of a 5 MB database outlasts a checkpoint. Another program fills the leader's disk, and the
transaction's next statement gets `NOT_APPLIED`, though the node's snapshots keep far less than 128 MiB. New reads work.

**Cause.** The snapshot reads a hot file that the checkpoint has replaced. Such files may take no more than is free beyond half of the
disk's reserve, since the log and the next checkpoint need that space.

**Fix.** A file that the disk has no room for is read into memory and closed, if it fits into the snapshots' 128 MiB (`pages/movable.go`,
`pages/holdings.go`). To leave it on a full disk would let one tenant's open transaction stop the writes of all others. Snapshots are still
ended if it does not fit or cannot be read. At first they also were [after an export](export-ends-snapshots-on-a-full-disk.md), and
[beside a larger neighbour](neighbours-files-in-memory-end-snapshots.md).

**Test.** `pages.TestASnapshotOutlastsACheckpointOnAFullDisk` and `TestASnapshotIsEndedIfItsFileCanBeKeptNowhere`. In
`TestSnapshotsOfTheGreediestDatabaseAreEnded`, the case of a short disk now leaves too little memory for the files.

**Cost.** A full disk gets such a file's room back only after the next tick and one reading of the file. Each read of a hot file takes a shared lock.
