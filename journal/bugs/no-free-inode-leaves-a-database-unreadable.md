# Disks without a free inode took a new database, which could then not be read

Status: fixed

**Found by.** The tester of the core.

**How it showed.** Three disks had blocks and no inode. A creation and a write succeeded, and after a restart the database answered nothing.

**Cause.** Only blocks counted as space.

**Fix.** Inodes have a reserve too. As it is used up, the free space that a disk reports falls through the reserve of blocks, so every rule for a full disk applies.

**Test.** `disk.TestADiskWithoutInodesIsFull`.

**Cost.** Up to 4,096 inodes are kept from tenants.
