# An overloaded node fell silent after a collection, and lost all its leaders

Status: fixed

**Found by.** A developer, who profiled three reference nodes at twice their highest rate.

**How it showed.** One node had 60 readers open for reads of one row, and its rounds stopped for most of a second. There were 87 elections, and the cluster then acknowledged a quarter of what it had.

**Cause.** [As before](overtakers-swamp-a-slow-node.md), reads overtook turns that had lasted 100 ms. But only a few were slow, and the node was not yet refusing calls. It was collecting, on one processor, and we think that
those turns were waiting for that. Each read then planned a minute of deltas on the same processor, which made more turns slow.

**Fix.** While the node gathers bursts, a turn is overtaken after 100 ms only if it has worked long enough to be given a low priority.

**Test.** `scheduler.TestOnABusyNodeReadsOvertakeOnlyATurnThatHasWorked`.

**Cost.** On a busy node, a read waits up to 3 s behind a turn that only waits, for the disk or for memory.
