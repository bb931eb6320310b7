# A replica that is being built behind a slow link has its database's writes refused

Status: open

**Found by.** It is what is left of [the slow follower](slow-follower-has-writes-refused.md).

**Cause.** A leader [holds writes back so that a copy can gain on them](hang6-rebuild-outrun-by-writes.md). No rule can both take every write and fill a replica whose link carries less,
and without the wait a move, a drain or a rebuild would never end.

**Left to try.** Build the replica on another node, if there is one, as is done [for a hung or full one](move-waits-for-a-hung-or-full-node.md). But the leader cannot tell whose end of the link is slow, so it would have to remember whom it has tried.
That would not pass the test below, which wants a replica on every node, and has the very load under which `sim.TestADatabaseIsCopiedHoweverFastItIsWritten` requires that the copy ends.

The two tests play the same scene, and one requires the refusals that the other forbids. So any fix must begin by deciding which promise gives way.

**Test.** `sim.TestASlowReplicaCostsNoWrites`.
