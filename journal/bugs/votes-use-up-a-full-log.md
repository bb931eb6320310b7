# On a full disk without a leader, elections can leave a gap in the backup

Status: open

**Found by.** Reading. It is what is left of [an earlier bug](full-disks-without-a-leader-leave-a-gap.md), and no run has shown it.

**Cause.** A log that cannot grow refuses all writes while it holds changes for the backup, but it must still record votes. When those have nearly used up its last file, it lets go of the changes,
since later it could not record even that. A replica without a leader begins to upload them after a second, so the votes must be quicker. The gap is listed.

**Why it stays.** A log that refused votes could stop every database of its node until the bucket had answered.

**Test.** `wal.TestNoVoteTakesWhatIsHeldFromALogWithoutAFreeBlock` shows the log's part on a simulated disk: its small log loses the change after 43 votes that are synced one by one. It does not play the race with the upload.
