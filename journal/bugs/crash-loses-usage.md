# A crash loses the last seconds of usage, and a recovery all of it

Status: open

**Found by.** It was a known issue.

**How it shows.** A node that is killed loses the counts of its last two seconds, or more if thousands of its databases are busy. With its disk it loses up to a minute. Reports mark those days as incomplete.
A cluster that is recovered from its backup has no earlier usage at all.
A node that is stopped behind a cut leaves out the rows of writes that its own clients had sent and got no result for: `usage-misses-rows-after-a-cut-and-a-restart` still shows that. [Reports say so](usage-misses-committed-rows.md).

**Cause.** A call is answered before its count is on any disk. The backup has the directory's list of names, and not its tables of usage.

**Tried.** The tallies now go to the node's disk every two seconds, where a crash used to lose a minute (`tenants.TestUsageThatIsSecondsOldOutlastsACrash`). That costs one small synced file each time, and was not timed.
A stop now keeps the bills and verdicts that await each other (`billing.TestAVerdictOutlastsARestartOfBothNodes`).
With clients at the other nodes, that case was then exact for 25,979 rows in eight rounds, where it had lost one in the second.

**What is left.** A read leaves nothing on any disk, so no node can know of it after a power loss, unless each read waits for a sync. Writes could be exact if each entry carried its rows and every replica summed them, which takes new formats for entries and checkpoints.
Saving each finished day in the archive would take a new kind of object. Neither was built.

**Why it stays.** Counts are kept off the path of a write. A node marks each day on its disk before that day's first call, and takes the mark away only once the counts are safe. So whatever ends it, its next start finds the mark.
If the disk is lost too, its mates mark the day when they see the new disk or the removal. Until then every report names the node as silent.

**Tests.** `tenants.TestTheLastCallBeforeACrashIsCounted`, and `TestUsageOutlastsARecovery` in `test/backup`, are expected to fail. For the marks, `tenants.TestUsageSaysSoTooIfTheDiskIsLost`, and those beside it.
