# Open read transactions can fill a node's disk

Status: fixed

**How it showed.** A tenant whose database was limited to 10 MiB filled two disks of 300 MiB, and so stopped another
tenant's writes.

**Cause.** A snapshot keeps the hot file of its moment open after a checkpoint has replaced it (`pages/snapshot.go`,
`pages/pool.go`). Such a file has no name, is in no metric, cannot be folded, and is not given back for want of room.

**Fix.** [The snapshots' account](crash6-snapshots-keep-memory.md) counts those files too. One database's may take four times its size, and
all together no more than the disk still has room for. Beyond either, the oldest snapshots of the database that holds the most are ended.

At first the four times applied however little that was. A tester of the fix found that five overlapping reports of a 5 MB database that
was being rewritten ended the oldest, with 25 MB kept and the disk empty. Now it applies only once the databases beyond it
[keep 128 MiB between them](neighbours-files-end-small-snapshots.md).

**Test.** `pages.TestAFoldFreesHotFilesThatSnapshotsHold`, `pages.TestSnapshotsThatKeepLittleAreNotEnded` and `pages.TestSnapshotsOfTheGreediestDatabaseAreEnded`.

**Cost.** On a disk with less than half of its reserve left, the files of read transactions that outlast a checkpoint
[must fit into memory](full-disk-ends-snapshots.md).

**Found by.** The search for bugs in 31ebb87.
