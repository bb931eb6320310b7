# On XFS, a copy on its way in took space that was promised to others

Status: fixed

**How it showed.** In one of 11 runs in which tenants filled disks of 336 MB, a node ran out of blocks for its log, and a write ended as unknown.
That did not come again in 13 more runs. But in those, a copy of 32 MiB that was being received took 64 MiB, on a disk whose reserve was 21 MiB.

**Cause.** Whenever a write passes the end of a file, XFS sets aside as much again as the file has. The node's books know nothing of that. XFS gives
it back when another file needs it, but not always while the first is being written: without Flotilla, 3 of 12 allocations that
would have left 10 MiB failed beside such a file, and none of 12 beside one that was allocated piece by piece. That this caused the one run is likely, and not proven.

**Fix.** On XFS, copies, spills and uploads allocate each piece before they write it, so no write passes their end. Hot files and databases
already did. SQLite's temporary files do not, but they get at most half of the room that is left.

**Test.** `disk.TestAGrowingFileTakesOnlyItsSizeOnXFS`. `faults.TestTenantsFillXFSDisks` and `faults.TestFollowerWithoutRoomOnXFS` repeat the tests of
full disks there, wherever `mkfs.xfs` is installed, and so does `faults.TestSoakOfFullXFSDisks` in `make soak`.

**Cost.** On XFS, an `fstat` and an `fallocate` for each such piece; their time was not measured. Elsewhere, one `fstatfs` for each such file.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
