# A replica that missed a little never catches up, if its disk cannot hold the database twice

Status: fixed

**Found by.** The outside check of the promises.

**How it showed.** Three nodes had disks of 200 MB and logs of 16 MiB. One was killed, or full, while a database of 100 MB took 2 MB, and another's writes moved the
log on. It returned with 65 MB free, and 90 s later status still said "a replica needs 98 MiB, and the disk has room for" less. A database of 50 MB was healthy within 9 s.
Nothing was lost, and with a second node killed the database still took a write and a read. A replica is promised to catch up when it has room.

**Cause.** Once the leader's log has dropped the entries, it can [send only the whole file](../decisions/recovery.md). The receiver keeps its old file until the new one is complete,
and refuses a copy that would not leave the reserve.

**Fix.** [Only the pages that differ travel, and are staged](../decisions/repair-by-pages.md). To delete the old file first would give up a copy that may turn out to be the last.

**Test.** `sim.TestReplicaThatMissedLittleCatchesUpInLittleRoom`, `TestARottenPageIsRepairedInLittleRoom`.
