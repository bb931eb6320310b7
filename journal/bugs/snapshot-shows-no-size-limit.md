# `PRAGMA max_page_count` showed no limit on a snapshot

Status: fixed

**How it showed.** Beside an open write transaction it gave 4294967294.

**Cause.** Only the writer's connection has the limit.

**Fix.** A reader answers from the limit that the writer last had. A long call that also asks this stays with the leader, since a follower would show none.

**Test.** `database.TestASnapshotKnowsTheSizeLimit` and `database.TestABusyLeaderRefersALongReadToAReplicaThatHasCaughtUp`.

**Cost.** None.

**Found by.** The reader of the project's own list of known bugs.
