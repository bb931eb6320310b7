# A node with a full disk forgot deletions, and a rescue revived those databases

Status: fixed

**Found by.** A tester of the fixes of the control plane.

**How it showed.** Of six nodes one was away, and another had no free block, while 15 databases were deleted. That one got room again, and crashed 15 s later.
The other four disks were lost. After the rescue, five of the databases took writes again. With room on that disk, none did.

**Cause.** The file in which a node [remembers deletions](rescued-directory-forgets.md) grew as it was written, and a write that failed was repeated only
with the next deletion.

**Fix.** The file takes all its room when the node starts. A write that fails is repeated every second, and status tells of one that goes on failing
(`janitor/memory.go`). A node that crashes before it has succeeded counts as one that was away.

**Test.** `simulation.TestADeletionIsRecordedDespiteADiskFault`.

**Cost.** 128 KiB on every disk, from the first start.
