# A stop exited 75 for a deleted database, or for an election that nobody held

Status: fixed

**How it showed.** `faults.TestVolumesComeBack` failed once in a whole run of the tests: a node exited 75 after SIGTERM, though all
three were up and level. In the simulator, 2 of 4,000 stops soon after restarts did the same.

**Cause.** A node dies before it hears that a database's last write has committed, misses the deletion, and is stopped before its
janitor has found that out. Only a leader noted that a node had answered "no such replica". So the leftover counted its former peers
as a majority that could still tell it of the commit. That gives the same log as the failed test's, whose own data was not kept.

The simulator's cases were elections. A replica on a stopping node was to campaign once it had looked for a leader in vain for
long, but in an idle group it gave up at that very point. And one that knew of all commits never campaigned for one that did not.

**Fix.** Every replica notes such an answer, and a stop does not count that voter. A stopping replica without a leader starts its
search over, campaigns from its third try, and does so too if a replica that is behind has asked for its vote.

**Test.** `faults.TestStopIsCleanThoughTheNodeHasMissedDeletions` (failed 6 times of 6 before), `sim.TestStopAmongNodesThatAreWellIsClean`,
`sim.TestStoppingNodesElectALeaderIfTheOneThatStaysCannotWin`, `sim.TestStoppingNodesElectALeaderForOneThatIsBehind`.

**Cost.** None known.

**Found by.** The test suite.
