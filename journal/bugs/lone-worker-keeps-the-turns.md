# After a pause of 4 ms, a full node's rounds stayed long

Status: fixed

**Found by.** The engineer who timed a write's stages on robbed nodes.

**How it showed.** A tenth to a sixth of the turns ran off the rounds' goroutine, although none was long or waited for the disk. The slowest writes spent 15 ms between their turn and the end of its round, against 4 since.

**Cause.** A turn that seems to last 4 ms keeps its goroutine, and the rounds go on on another. Whatever takes the CPU away makes it seem so, ten times a second on such a node.
That worker was then bound by no time, and took turns until none was ready. Each round meanwhile waited 4 ms for it. The fuller the node, the longer that lasted.

**Fix.** A lone worker stops when the round's time for turns is over, whichever goroutine it is on. The 4 ms count from the start of a turn, and not of the round's first. [The decision](../decisions/cell-pace.md) has the gain.

**Test.** `scheduler.TestALoneWorkerOnItsOwnGoroutineGivesTheTurnsBackToTheRounds`.
