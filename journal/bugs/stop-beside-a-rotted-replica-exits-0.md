# Beside a rotted replica, a follower exited 0 without a write that it had helped to acknowledge

Status: fixed

**How it showed.** An entry rotted in one follower's log. The leader took a write with the other, and was killed. That other got SIGTERM and
exited 0, though its file lacked the write. Nothing was lost.

**Cause.** A stop took any one answer of "no such replica" for a database that had been [deleted or moved](stop-waits-for-a-deleted-database.md).
A replica that has rotted gives the same answer.

**Fix.** That takes a majority of the voters, among whom those count whose disks are lost.

**Test.** `sim.TestStopBesideARottedReplicaIsNotCleanWithoutTheLastWrite`.

**Cost.** A node that has missed a commit and then a deletion exits 75 if one of that database's other nodes is down.

**Found by.** A tester of the fix for [a restarted leader](restarted-leader-exits-0.md).
