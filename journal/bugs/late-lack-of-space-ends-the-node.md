# A file system that told of a lack of space only at the sync ended the node

Status: fixed

**Found by.** The tester of known issues, from the code.

**How it showed.** On a FUSE file system that imitates NFS, and fails the sync after a write for which it has no room, the node exited 74 once that was full.

**Cause.** Small files were written without an allocation. Where there is no `fallocate`, an allocation was zeros that nobody had synced, and so reserved nothing.

**Fix.** On NFS, SMB, Ceph and FUSE every write that makes a file larger allocates first. An allocation by zeros syncs the file before and after them, so that a lack of space at the second sync
can have cost only zeros, and is an ordinary full disk (`disk/os.go`). Any sync of data that fails still ends the node.

**Test.** `disk.TestALackOfSpaceThatOnlyASyncTellsIsNoFailedSync`. No real NFS server was tried.

**Cost.** None on local file systems with `fallocate`. On those others without it, two more syncs for each write that makes a file larger.
