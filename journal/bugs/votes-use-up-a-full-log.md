# On a full disk without a leader, elections could leave a gap in the backup

Status: fixed

**Found by.** Reading. It was what was left of [an earlier bug](full-disks-without-a-leader-leave-a-gap.md), and no run has shown it. Reading also found the two other ways below.

**Cause.** A log that cannot grow refuses all writes while it holds changes for the backup, but it still recorded votes, and each took a block. When those had nearly used up its last file, it let go of the changes,
since later it could not record even that. On a simulated disk that took 43 votes.

**Fix.** Such a log writes nothing at all until the changes are released. Votes gather in its open batch meanwhile, and leave with it. No reserve of any size would do, since elections can go on for ever.
A replica without a leader uploads its own changes after a second, and needs no write of the log for that.

Two more ways to a listed gap went with it:

- A replica without a leader gave up at its first failed upload after 10 s, even if the ones before had got on. The 10 s now count from the last that did.
- Entries that had been [spilled](backup-gaps-beside-a-sound-bucket.md) went with their next checkpoint, saved or not. Their file now stays until they are released, or the log would have let go of them. A restart of that node still drops it.

**Tests.** `wal.TestNoVoteTakesWhatIsHeldFromALogWithoutAFreeBlock`, `saver.TestALogWithoutALeaderGivesNothingUpWhileItsUploadsGetOn` and `raftlog.TestSpilledEntriesOutlastTheirCheckpointForAConsumer`.

**Cost.** A node without a free block can be without its vote for as long as its writes already waited: 10 s if the backup gives no sign of life, and a minute at most.
