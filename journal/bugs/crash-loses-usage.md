# A crash loses up to a minute of usage

Status: open

**Found by.** It was a known issue.

**How it shows.** Calls that a node has counted since it last wrote to the directory are lost if it is killed. A stop behind a cut can lose the rows of a few writes in flight. [Reports now say so](usage-misses-committed-rows.md).

**Cause.** The counts are in memory.

**Left to try.** Put the changes of the tallies into the log's batches, which are synced anyway. That would make writes exact unless the disk is lost. Reads wait for no sync, so the last of them would still be lost.

**Test.** `tenants.TestUsageSaysSoTooIfTheDiskIsLost`.
