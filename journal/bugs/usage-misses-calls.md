# Usage missed calls at a change of leader, a move or a removal

Status: fixed

**How it showed.** With no crash, 817 calls were counted for 820 that had been acknowledged while leaders were cut off. After moves, 7 to 17 were lacking.

**Causes.**

1. A leader counted the attempts that it answered with a response. A deposed one, whose write committed all the same, counted nothing, and nor did the next, which found the receipt.
   By the same rule, a read or a keyed write whose reply was lost counted twice.
2. Counts got their database's name from its replica, up to 2 s later. If that had left, they were dropped.
3. A drained node wrote its last minute when it stopped, and by then it had been removed. This one was found by reading.

| Option for the first | Why not |
|---|---|
| Count at the node that took the call | Exact, but a row for each node and database a day, where there is one now. Replies would need a new format to carry the rows |
| Count once that node confirms the reply | Messages between all pairs of nodes with no fault, and a dead node's calls would wait for it |
| Let the next leader count the rows in the response that it replays | It cannot tell a client's repeat, whose rows were counted, from the router's. A script's response has no figures |

**Fix.** The node that took a call tells each node whose attempt had an unknown outcome whether that attempt's result stood or the call ran again (`route/billing`). That node corrects its own count,
in a tally of its own if it must subtract, since tallies only grow. A report first has all such verdicts delivered. A replay says that it is one in its reply's message, which was empty, so no format changed.
The engine names a replica as it leaves, and a removal first has the node write its counts.

At first that left a write without a key counted without its rows, if its leader died. Its receipt now carries them, in three more bytes. The leader that replays it counts all, and the first attempt nothing.
A receipt without them still reads.

**What remains.** The bills that await a verdict are in memory, and a stop saves them. If either node crashes before they are in touch again, a call that was in flight keeps its first count: without its rows if it had a key, or,
if the old leader saved its count, once too often. If two attempts at one call are lost and the second committed, its rows are not counted. A correction goes to the day on which it arrives.

**Tests.** `route.TestACallThatOutlivesItsLeaderCountsOnce`, `database.TestAReceiptsReplayCountsTheCallWithItsRows`, `database.TestAReplayIsMarkedAndCountsAsACallWithoutRows`, and those in `cluster/simulation/usage_test.go`.

**Found by.** The outside check of the promises.
