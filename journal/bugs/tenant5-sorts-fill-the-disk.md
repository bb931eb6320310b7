# Large sorts can fill a node's disk

Status: fixed

**How it showed.** A read-only token ran sorts without end, and filled the disks of all three nodes to the last block.

**Cause.** SQLite's temporary files (`sqlite/file.go`) are limited to 4 GiB for each connection, and are not charged to
the node's account of its disk. So they take the reserve, and space that was promised to accepted writes.

**Fix.** All connections' temporary files together may take half of what the node's account has above half of the reserve. A call that needs
more gets `NOT_APPLIED`. That alone refused reads with a sort of 2 MB on a full disk, so they may always take a quarter of what is free, up to
an eighth of the reserve.

**Test.** `database.TestASortTakesNoSpaceThatTheDiskLacks` and `space.TestTemporaryFilesHaveSomeOfTheReserve`.

**Cost.** A sort or a `VACUUM` needs up to three times its temporary files' size to be free, where once used to do. While one tenant's sort is at
the limit, another's may be the one that is refused. On a disk with less than five eighths of its reserve, a sort can keep writes in place
out while it runs.

**Found by.** The search for bugs in 31ebb87.
