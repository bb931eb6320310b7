# A restarted leader exited 0 without a write that it had acknowledged

Status: fixed

**How it showed.** Three nodes were killed after a write. The leader came back alone, was confirmed, and got SIGTERM. It exited 0, and its file
lacked the write. Nothing was lost.

**Cause.** A stop passed over uncommitted entries of a term in which the replica had voted for itself. But a restart forgets the latest commits,
and a replica that voted for itself may have lost. The simulator also showed a needless 75, for a change of members that was in doubt.

**Fix.** A stop passes over only the term that the replica last led since it started, and counts only entries that have data for the file.

**Test.** `sim.TestStopOfALeaderThatReturnsAloneIsNotClean`, `TestStopThatHasNotHeardOfAMoveIsClean`.

**Cost.** Such a node exits 75 even if the write in doubt was never acknowledged.

**Found by.** A tester of the fix for [a stop beside dead peers](stop-beside-dead-peers-exits-0.md).
