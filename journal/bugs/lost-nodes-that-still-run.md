# Nodes that a rescue named as lost can still acknowledge writes

Status: fixed, as far as any design can

**How it showed.** Two of a database's three nodes were cut off, named as lost, and rescued from the third. They went on
acknowledging writes. When the cut healed those were set aside, where `flotilla salvage` finds them, and no longer
served. The same happens if lost nodes return while they can reach none of the nodes that they knew.

**Cause.** The two are a majority of the only configuration that they have heard of, and the rescue has made a second
one.

**What was tried.** Nothing, since no fix is possible. To those two nodes, this is the same as the third node having
died, in which case they must go on. To the third, it is the same as the two having been destroyed, in which case the
rescue must work. No message passes that could tell either side otherwise. A lease would not help, as the two would
renew it for each other. Only the operator can know. In a larger cell, nodes could stop when they do not hear most of it. That would help only while
fewer than half are named as lost, and would stop databases that have their own majority, which must go on.

**Fix.** That reasoning held for a group alone. A node now needs its keepers for every answer, so the rest of the cell can [fence it](../decisions/rescue.md). If too many keepers are lost with it, that is [a limit of the fault model](../../docs/reference/guarantees.md#what-no-rescue-can-know), and the rescue says so.

**Test.** `elastic.TestTwoOfFiveThatAreNamedAsLostAnswerNothing`, `TestARescueBesideALiveMajority`, `simulation.TestARescueSaysWhomItCouldNotFence`.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
