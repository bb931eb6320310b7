# With one node down and a second full, restarts can leave a database unreadable

Status: open

**Found by.** A reader of the limits that were said to break no promise.

**How it shows.** In the simulator. C has no room and has missed a write, and B goes down. A and C restart. They are a majority, but the database
answers no read until C has room or B returns. Reads and restarts are promised to work on full disks. Nothing is lost.

**Cause.** It is the price of [keeping the last usable files](skip-leaves-one-file.md). C would have to give its file up, which it does only if
it or its leader has heard that B's is usable. That is kept in memory alone. The database also waits if B really had no usable file.

**What was tried.** Each replica synced to its log which others had said that they have no file, and after a restart took the rest for usable. That made this
bug's test pass, and `sim.TestNoFollowerSkipsWhileAnAbsentOneHasNoFile` too. But it cost a last file in another history. B goes down, then A and C. B starts
alone, finds its file unusable, and goes down again. A and C return, and C skips. When A then fails and B returns, the majority has no file and takes no write, in
ten takes of ten. Today it goes on. A and C see the same in both histories, so no record can tell them apart, and the change was not kept.

Not tried: to answer reads before the new leader has committed an entry, if all earlier writes in its log are known to be committed. That gives no file up.
But Raft confirms no read until then, so it needs a quorum check of our own, and no answer so far rests on anything but Raft.

**Test.** `sim.TestADatabaseIsReadAfterRestartsBesideAFullDisk`, which is expected to fail. A fix must also pass `sim.TestNoFollowerSkipsWhileAnAbsentOneHasNoFile` and
`sim.TestNoFollowerSkipsOnWhatItHeardBeforeARestart`.

That untried way would mend less than it seems, by reading. A commit index that came without an entry is not synced, so a leader that has just restarted need not know that its last write is committed. It can learn that only from C, which lacks the write.
