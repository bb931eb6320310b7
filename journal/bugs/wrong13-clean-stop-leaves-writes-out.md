# After a clean stop of a whole cluster, some files lacked acknowledged writes

Status: fixed

**How it showed.** Three busy nodes got SIGTERM at once, and all exited 0. Their plain files differed, and some lacked
acknowledged rows that were only in the node's log.

**Cause.** A file takes only entries that its replica knows to be committed. A follower hears of a commit with the next entry,
or a quarter of a second later. A node that stopped neither told its followers nor waited for its leaders.

**Fix.** A node that stops first refuses calls, and goes on voting and logging (`multiraft/stop.go`). It writes its files once
its followers have confirmed its last commits, it has applied the entries that it had when it began to stop, and each peer
that is stopping too has said that it has no more to tell. A node that was cut off or behind before the stop cannot know its
databases' last writes. It [went on exiting 0](cut-off-node-stops-with-an-old-file.md) for a while.

That first fix still left a row out of one file of five nodes that were short of CPU. The simulator showed three ways. A late
handover deposed a leader, and no stopping node would campaign: now one does, if nobody else can win. A link that was down for
a moment ended the wait: now it may be for 1.5 s. And a wait that ran out exited 0: now it exits 75, and a leader that gives
up on a follower says so in every frame to it. A node that retired during its stop also exited 0, with no file written. It exits 1.

A leader that was deposed unawares during its stop still exited 0. It now exits 75 if its successor has left it behind, or if it has
lost a majority that was stopping too. One that is cut off before its peers are told to stop cannot tell, and exits 0.

**Test.** `sim.TestStopOfALeaderThatWasDeposedUnawaresIsNotClean`, `sim.TestStopOfALeaderThatLosesItsStoppingMajorityIsNotClean`,
`sim.TestClusterThatStopsLeavesEveryWriteInEveryFile`, `sim.TestFollowerThatStopsWaitsToHearOfTheLastCommit`,
`sim.TestFollowerThatStopsWaitsForALeaderThatIsStoppingToo`, `sim.TestStopDoesNotWaitForEver`,
`sim.TestClusterThatStopsElectsALastLeader`, `sim.TestStopOutlastsALinkThatFlaps`, `sim.TestStopThatHasNotHeardOfACommitIsNotClean`,
`sim.TestStopThatLosesItsStoppingLeaderIsNotClean`, `sim.TestStopThatIsLeftBehindByItsLeaderIsNotClean`,
`sim.TestStopThatIsCleanHasEveryWrite`, `node.TestNodeThatRetiresWhileItStopsSaysSo`.

**Cost.** A stop after a write takes a few tenths of a second longer: at most 3 s, or 20 s beside another node that is
stopping. Two more flags in a frame's header.

**Found by.** The search for bugs in 31ebb87.
