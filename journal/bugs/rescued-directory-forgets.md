# After a rescue of the directory, a deleted database may return

Status: fixed, as far as any design can

**How it showed.** The directory was rescued from replicas that had missed a deletion, and so had a replica of the
database. After the rescue the deleted database took writes again.

**Cause.** The deletion was a write that only the lost nodes still had. A survivor that had destroyed its own replica on that
deletion kept no trace of it, and the lack of a replica may as well mean that the database had moved.

**What was tried.** Every node of a cell is now told of each deletion, and keeps the latest 4,096 in its file `deletions`
(`janitor/memory.go`). A rescue asks all nodes before it revives a database without a majority. If one remembers, the directory
records the deletion again, and the stale replica is set aside. The file is written [before the answer](deletion-forgotten-in-a-power-cut.md).
A database of which no replica is found is left alone: it may have been rescued from before the deletion and be in use, and only a replica
can show that it was not.

What remains is a deletion during which every survivor was away. No fix is possible for that: their disks are byte for byte what they would
be had nobody deleted it, and then the rescue must bring the database back. A deletion could only exclude it by waiting for every node, and it must
work while one is down. The [false 404](false-404-after-a-rescue.md) that such a rescue also brought is fixed.

**Fix.** [The shard is rebuilt once](../decisions/rescue.md), with all that the nodes remember. A deletion that only lost disks knew is [a limit of the fault model](../../docs/reference/guarantees.md#what-no-rescue-can-know). The database then returns under a new id, and no old token opens it.

**Test.** `simulation.TestARescueAsksEveryNodeAboutDeletions`, `TestADeletionThatOnlyLostDisksKnewOpensNoOldIDOrToken`.

**Cost.** A file of up to 128 KiB in the data directory, which older builds refuse. A deletion calls every node of its cell, and each syncs
that file. One more call in a rescue.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
