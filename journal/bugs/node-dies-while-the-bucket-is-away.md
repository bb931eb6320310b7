# A node that died during an outage of the bucket took history with it that its followers had had

Status: fixed

**How it showed.** With the bucket away, a wrong `DELETE` emptied a database, neighbours turned the log over, and the leader died. The state before the `DELETE` was in a gap.

**Cause.** Only the leader spooled, and during an outage no log keeps anything for the backup.

**Fix.** While the store is away, followers copy what is unsaved from their logs into a *reserve* in their spools, every five seconds. A mend reads
that when the log no longer has the changes. It outlasts restarts, and is dropped once they are saved. See [the decision](../decisions/backup-reserve.md).
A gap remains possible if the reserves are full, or if the log turns over in the ten or fifteen seconds before a follower notices the outage.

The case itself ends in a fork on three nodes with one dead, which is refused like any creation there. With an export in its place it passes.

**Test.** `saver.TestFollowersKeepWhatALeaderThatDiesDuringAnOutageHasNotSaved`.

**Cost.** Every five seconds a node asks its peers about each database that it follows and that has changed. During an outage it reads, seals and writes
those changes once more, in up to half of its spool. Neither was timed.

**Found by.** The tester of backup.
