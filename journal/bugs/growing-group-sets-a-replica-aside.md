# A part of the directory set replicas aside, though no disk was lost

Status: fixed

**How it showed.** Among ten nodes, with tenants moving between cells beside kills and power cuts, 2 runs of 17 ended with copies of a part of the directory set aside.
They were still listed 15 s after the last fault.

**Cause.** A removed replica is deleted only on proof, and the proof was that its group has all the voters that it wants. A part of the directory wants five, but is founded
on as few as three while nodes are away. If it changes cells before it has grown, it drops its learners, and had no proof against them. A replica is also set aside when its group offers that node another, and the group may move on before it has built that. The engine announced
neither kind, so their node asked again only up to a minute later.

**Fix.** Three voters are proof, as they are for every tenant (`membership.Config.Replaced`). The removal is committed, so those have all that the replica helped to commit.
And the engine announces each copy, so that its node asks for proof after 1 s, and then every 11 s.

**Test.** `sim.TestALearnerThatIsDroppedFromAGrowingGroupLeavesNothingToPurge`, `sim.TestTheEngineAnnouncesAReplicaThatItSetsAside`, `simulation.TestACopyThatTheEngineAnnouncesGoesWithinSeconds`.

**Cost.** The old copy of a group of five can go while it has three or four voters.

**Found by.** [The outside check](../measurements/promises-checked-again.md).
