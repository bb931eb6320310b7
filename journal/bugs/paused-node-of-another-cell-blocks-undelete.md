# A paused node of another cell kept a database from being undeleted

Status: fixed

**Found by.** The tester of cells.

**How it showed.** Each undelete failed with "no answer" from that node.

**Cause.** An undelete had every node of the cluster flush, and nobody watches the nodes of another cell, so theirs never count as down.

**Fix.** An undelete asks no node if the archive has the last state, and otherwise only those of the name's cell. So does an erasure.

**Test.** `TestAnUndeleteNeedsNoUpload` in `test/backup` shows the first half, which is all that the case needs.

**Cost.** None.
