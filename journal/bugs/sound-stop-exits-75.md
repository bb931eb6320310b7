# A stop that had left nothing out exited 75

Status: fixed

**How it showed.** `elastic.TestACreatorThatDiesLeavesNoFileNamedLikeAReplica` failed 8 of 18 runs on a busy machine. So did one of some
200 stops of a whole cluster whose nodes were paused at random.

**Cause.** Five things passed for a wait in vain. A new database whose creator had died waited for a leader, though its replicas do not
campaign for a minute. A node with no file to write ended in the round in which it should have said that it had told all. A node ignored
that word if it had first found the link broken. The time that a node stood still counted against its 3 s. And a leader did not wait at
all for a stopping follower whose disk stalled.

**Fix.** A replica that has only its first entry does not wait for a leader. The last word is sent a round before the end, and counts after
a break. A pause is not counted. A stalled follower gets the usual 3 s.

**Test.** `sim.TestStopIsCleanThoughANewDatabaseNeverHadALeader`, `sim.TestLeaderThatStopsLastSaysThatItHasToldAll`,
`sim.TestLastWordOfALeaderCountsThoughItsLinkHasBroken`, `sim.TestStopDoesNotCountTheTimeThatItsMachineStoodStill`,
`sim.TestStopOutlastsADiskThatStalls`.

**Cost.** A stop can take longer by the time that its node was paused.

**Found by.** The test suite.
