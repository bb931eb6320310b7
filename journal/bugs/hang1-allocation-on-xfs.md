# On XFS, a database larger than the free space stopped every write

Status: fixed

**How it showed.** A database of 240 MB grew on disks of 500 MB. No replica could checkpoint it, the log filled on all three nodes,
and neither a restart nor deleting the database helped.

**Cause.** A file was grown by allocating it from its first byte. XFS wants free space for the whole range, even where it has some.

**Fix.** Only the new part is allocated. That one file could stop the others is [a bug of its own](hang2-checkpoint-without-room.md).
In the same place, free space is now counted in `f_frsize`, which is what Linux means; that has no test, since no file system at hand
has it differ from `f_bsize`.

**Test.** `disk.TestAFileLargerThanTheFreeSpaceGrowsOnXFS`.

**Cost.** One `fstat` for each allocation. Holes that a sparse copy has left in a file are no longer filled when it grows.

**Found by.** The search for bugs in 31ebb87.
