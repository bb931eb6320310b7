# Replicas whose committed histories differed were not noticed

Status: fixed

**How it showed.** After an old disk had voted, the node with the lost writes came back. Its writes were overwritten or its replica
deleted; or the database answered nothing while two nodes exchanged the same messages without end, and rescue saw no need.

**Cause.** Raft takes what is committed to be the same everywhere, and does not compare it. And since the old disk had forgotten its
terms, the two histories often had the same ones.

**Fix.** An old disk is [now believed only rarely](restored-volume-looks-like-a-restart.md), or on an operator's wrong word. For those cases:

- A replica that joins an election without having heard from some voter since its start first moves on by a random number of terms.
- A follower compares each append with what it has committed, and a leader shows it an entry before it sends a file. One that differs is
  set aside with its log. If that leaves no majority, a rescue goes on from the leader's history.
- Each replica keeps where eight of its terms began: the latest, and those that leapt furthest. They go with every offer, file, skip and
  notice of removal, so histories are told apart after the entries have been freed, or the group has moved.
- A node that has served, and then learns that its disk was old, tells its peers as it retires, and later whoever asks. They then
  treat every entry that they have in its groups as if it were committed, and set a replica aside rather than let one be overwritten.
- A replica that was replaced while it was away is set aside, and not deleted, if another voter of its group has since retired.
- Such copies are never purged but by an operator, and status warns of them as `forked`.

A replica's very last writes [were still overwritten](last-write-of-a-fork-is-overwritten.md). Two histories also pass for one if both leap by the
same number of terms, once in 16 million.

**Test.** `sim.TestForkedHistoriesAreBothKept`, `sim.TestReplicaThatAnOldDiskHasReplacedIsKept`,
`sim.TestForkIsNoticedAfterTheLeaderHasFreedItsLog`, `sim.TestForkedReplicaIsKeptWhenItsGroupHasMoved`,
`sim.TestWriteThatAnOldDiskMayHaveCommittedIsKept`, `sim.TestOldDiskThatNeverServedCostsNoOtherReplica`,
`membership.TestLineagesDifferExactlyIfALeapPartsThem`. Every run of the simulator fails
if a replica is taken for forked in a group that has lost no more than it can survive.

**Cost.** An election just after a restart, with a voter away, takes one more sync and sometimes a second try. A replica may be kept that
holds nothing of its own, if one node was away while another's log was damaged. The starts of terms add up to about 80 bytes to a
replica's record in the log, in a format that earlier builds refuse. After a leap, a term takes four bytes on the wire.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
