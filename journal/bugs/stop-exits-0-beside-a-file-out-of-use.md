# A stop exited 0 beside a file that had gone out of use

Status: fixed

**Found by.** A tester of the fix for [a follower that gives up its file](skip-leaves-one-usable-file.md).

**How it showed.** One node was away, and a second had no room for a write, so it gave up its file and went on logging. It helped to commit
another write. After SIGTERM it exited 0, and its `NAME.db` was a sound SQLite file without that write.

**Cause.** A stop passed over files that were out of use, since those had been renamed. That fix let one keep its name. The simulator showed the
same for a damaged file that cannot be renamed, and for a replica with a rotted entry that cannot be set aside.

**Fix.** A stop exits 75 if it leaves any replica that is out of service, or a damaged file that still has its name.

**Test.** `sim.TestStopThatLeavesAForgoneFileIsNotClean`, `sim.TestStopThatLeavesADamagedFileUnderItsNameIsNotClean`,
`sim.TestStopThatLeavesARottedReplicaInPlaceIsNotClean`.

**Cost.** Such a stop exits 75 even if the database has had no write since.
