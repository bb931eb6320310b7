# A node with a slow disk hands all its leaders to disks that are just as slow

Status: fixed

**Found by.** A tester of the fix for [leaders that go round](hang4-leaders-go-round-slow-disks.md).

**How it showed.** With that fix, month end on five disks of 500 operations a second still brought 2,040 hand-overs and 277 elections in
288 s, and a firm waited 99 s. [The measurements](hang5-slow-disk-stops-all-writes.md#measurements) have the rest.

**Cause.** A peer counted as no better off only once it had been slow twice within 40 s. Until then, a node that had five slow syncs in a
row gave it all its busy databases at once. Each new leader starts cold, so the peers became slow in turn.

**Fix.** A node also says that it is no better off while its checkpoints are behind, and for a minute after five syncs in a row have taken
30 ms in a busy cell (`Engine.strained`). It still takes over from a disk that hangs, or is full. The balancer goes by those syncs
[only while a peer is behind](slow-disks-still-bring-elections.md), or it would never level a cell whose disks always take that long.

**Test.** `sim.TestASlowLeaderHandsOverOnlyToDisksWithTimeToSpare`.

**Cost.** A disk whose syncs take 120 to 700 ms keeps a database for as long as both its followers say so. Syncs are timed by the node's
loop, so a follower that is very short of CPU may say so too.
