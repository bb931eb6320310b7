# A bookmark, or a fork by time, lacked an acknowledged write

Status: fixed

Cases: `bookmark-of-a-deposed-leader-is-stale`, `bookmark-of-a-slow-leader-is-stale`, `bookmark-after-a-fast-leader-is-stale`.

**How it showed.** A leader that had been paused, or whose disk was slow, gave a bookmark from before the last write. A fork at a time
just after that write lacked it too.

**Cause.** The saver took the leader's file for all that had been acknowledged. A deposed leader does not know of its successor's writes, and
followers can commit a write before the leader's own disk, and so its file, has it.

**Fix.** `Saver.Save` always has the node prove that it leads and has applied all that was committed, and then waits for the chain to reach
that state. Bookmarks, forks, restores and their undo all use it. A base likewise waits until the confirmed present is saved, since readers
take its time as proof of that. And while the file is behind the commit index, the lag counts from the first commit that it lacks.
An earlier leader's stamps, whose clock may have been ahead, no longer stand in for a chain that reaches what the new one inherited.

**Test.** `saver.TestADeposedLeaderDoesNotSayThatThePresentIsSaved`, `sim.TestALeaderWithASlowDiskCountsNoWriteAsSavedThatItsFileLacks`,
`saver.TestTheClockOfTheLastLeaderMakesNothingCountAsSaved`.

**Cost.** `db history`, a fork at a point, and each base but the first wake the database, and take one round trip to its followers.

**Found by.** The testers of backup and of cells.
