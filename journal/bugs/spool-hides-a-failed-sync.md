# A failed sync in the backup's spool did not reach the node

Status: fixed

**How it showed.** By reading the code: the node went on, and would later have taken a second sync of the same pack for a success.

**Cause.** The spool has a file system of its own, which was not watched like the data directory's.

**Fix.** It reports to the node in the same way.

**Test.** `restore.TestTheNodeHearsOfAFailedSyncInItsSpool`.

**Cost.** Such a failure now stops the node, like any other failed sync.

**Found by.** A reading of the code.
