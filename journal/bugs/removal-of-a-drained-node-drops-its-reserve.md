# Removing a drained node just after an outage took its reserve along

Status: fixed

**Found by.** The tester of [the fix for moves during an outage](move-during-an-outage-leaves-a-gap.md).

**How it showed.** The bucket refused uploads, the leader was killed and restarted, and its database's three nodes were drained. When the bucket returned, `node remove` of each exited 0 at once, and the history got a listed gap of 30 to 45 s. The database lacked nothing.

**Cause.** A removal waited for the node's spool, but not for its [reserve](../decisions/backup-reserve.md), which a leader asks for only 15 s after an outage.

**Fix.** A running node that has a reserve is removed only once every database is saved up to the time of the request, as for `backup stop`. The node cannot tell by itself, since it asks no leader about databases that have left it.
The node that takes the command makes the check, so one that still runs 0.1.0 skips it.

**Test.** `backup.TestAFollowerIsNotRemovedWithAReserveThatMayBeNeeded`. Without the fix the removal exits 0 in 3 of 3 runs.

**Cost.** Such a removal waits for the next uploads, and is refused after 13 s while any database is unsaved, even one that the node never had. A drained node keeps its reserve for an hour.
