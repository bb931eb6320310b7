# On full disks, a replica that found no leader gave up what the backup lacked

Status: fixed

**Found by.** [A recorded run](../measurements/record-before-0.2.md#the-runs), in which two gaps were listed beside a sound bucket. Three more runs of two minutes, with every way of letting go traced, met none of them.
So the three causes below were found by reading, and each was then shown by a test. Which of them made those gaps is not known.

**Cause.** [The rule](full-disks-and-a-kill-leave-a-gap.md) that a log lets go only of what is saved or copied had three exceptions that needed no fault of the bucket.

1. A replica without room for a copy asked its leader to upload, and gave up if none had answered for 10 s. One node that is lost and one that is paused, or has no block for a vote, are enough.
   The 10 s ran on while the node itself was paused, or its log had room again.
2. A log that could not grow held nothing in its last file, and the cluster's own databases could be written until half of that was used. So their writes pushed tenants' changes out at once.
3. A leader that was paused during an upload took the store for hung as it woke. It then released all the logs, and on a full disk dropped its next pack.

**Fix.** After a second without an answer, the replica finds the chain's end in the archive and uploads the rest itself (`saver/unled.go`). That is the mend which a leader could always ask of it, so nothing new is stored or sent.
It gives up only after an attempt has failed and 10 s have passed without a pause of the node, as a leader would. And a log that is held refuses all writes before its last file, and lets go only in the last half of that, where it must still record the trim.
The time of a pause no longer counts against the store.

| Option | Outcome |
|---|---|
| Wait for a leader for good | A log without room may be why there is none, and would stop every other database of the node |
| Copy to memory | Lost with the node, and has a bound of its own |
| Upload from the log without reading the archive | An entry does not always say which state it was made to |

**Tests.** `sim.TestNoGapFromFullDisksThatHaveNoLeader` had its gap in 3 runs of 3, and `wal.TestNoWriteTakesWhatIsHeldFromALogWithoutAFreeBlock` lost its change.
`saver.TestALogWithoutALeaderLetsGoOnceItsChangesAreSavedOrTheStoreIsAway` bounds the wait. `TestAPauseOfTheLeaderIsNotTakenForAStoreThatHangs` sets the state that a pause leaves, and pauses no process.

**Cost.** One listing and one upload for each database that is unsaved, on a full disk and without a leader. Such a log now has its room after one second, where it waited ten.
Without a free block, a deletion can wait for those uploads.

**What remained.** A log's last half file could still be [used up by votes alone](votes-use-up-a-full-log.md), within that second.
At first the 10 s were two attempts of 5 s, so a change that took 6 s to upload was given up: `TestALogWithoutALeaderWaitsForAnUploadAsLongAsALeaderWould`.

Two more recorded runs of two minutes, with full disks, pauses and emptied disks and the first two fixes, had no gap. Neither had the three before them, so that shows only that nothing else broke.
