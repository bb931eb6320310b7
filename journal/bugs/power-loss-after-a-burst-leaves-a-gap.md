# A power loss after a burst of writes leaves a gap in the backup

Status: fixed

**Found by.** The checker of promises, in one of two runs with large writes and a log of 32 MiB.

**How it shows.** All nodes lose power while the bucket works. The databases keep every write, but some seconds of their history cannot be restored. The gap is listed.

**Cause.** A log that needed its room gave up even what was unsaved. For up to five seconds a change was otherwise only in the leader's memory, and then in a pack that was not synced.

**Fix.** Such a log now presses its saver, which copies what is unsaved into [the reserve](../decisions/backup-reserve.md), syncs that, and releases it. That takes only the node's own disk.
If the reserve has no room, it is released at once. A saver that does not answer is waited for once, for ten seconds.
Syncing the leader's pack would not have done: a node that restarts with a full log has nothing in its buffer.

**Tests.** In `sim`: `TestNoGapFromAPowerLossAfterABurstThatOverfillsTheLogs`, `TestALogThatNeedsItsRoomHasWhatIsUnsavedCopiedAndRefusesNoWrite` and `TestASaverThatHangsStopsWritesOnlyOnce`.
Three real nodes with logs of 32 MiB, killed twice under four writers of 1 MB rows, had 7 gaps before (one run) and none after (two).

**Cost.** In those runs the log turned over each second. The large writes kept their rate, about 25 a second, but a small neighbour had a third of its writes refused as overloaded, where it had none.
At 9 MB a second, in three alternating runs each, there were 6 gaps in every run before and none after. Then 11 of 1,105 writes were refused, and the neighbour made 95 to 135 in eight seconds, against 99 to 147.
Logs of the default size were not timed.
