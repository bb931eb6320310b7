# A cluster that stops while replicas move can exit 0 and leave an old file behind

Status: fixed

**Found by.** A tester of the core.

**How it showed.** Ten databases took writes while one of four nodes was drained, and 0.3 s into the drain all nodes got SIGTERM. Every node exited 0.
The drained one still had up to three files under their databases' names, each some 40 acknowledged writes short. The other three nodes' files were complete.
That happened in 3 of 24 stops during a drain, and in none of 8 without one.

**Cause.** A removed replica is sent no more entries, and a leader tells it of its removal only once the other followers
are level (`notifyEvicted` in `multiraft/reconfigure.go`), which in a busy group takes a while. A stop waited neither for that nor for the file to go, and the
replica took its group for a quiet one.

**Fix.** Both sides finish the move as they stop (`multiraft/stop.go`), with the messages that there were.

- A replica that knows it has been demoted asks its group whether it has been removed, which any member answers. If its file is still there when
  the wait is over, the node names the database in a warning and exits 75.
- A leader waits until it has removed such a replica, and until those that it has removed have confirmed it. If they lack commits and do not,
  it tells their nodes that they are left behind. That covers a replica which has missed its own demotion.

A replica that has missed its demotion, and whose remover is not stopping with it or no longer leads, is in the position of
[a node that was cut off](cut-off-node-stops-with-an-old-file.md).

**Test.** `sim.TestStopDuringAMoveLeavesNoOldFile`, `TestStopOfARemovedReplicaAsksItsGroup`, `TestStopTellsAReplicaThatHasMissedItsWholeMove` and
`TestStopOfAReplicaThatNeverHearsOfItsRemovalIsNotClean`. With real processes, stopped 0.05 to 1 s into a drain, 9 of 19 stops left an old file behind exit 0
before the fix. After it none of 54 did, and all of them exited 0.

**Cost.** A node that stops with a demoted replica, and cannot have it removed in 3 s, exits 75 even if that file happens to be level.
A stop with no move under way takes as long as before.
