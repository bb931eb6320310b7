# A move or a rebuild waited for ever for a node whose disk hung or had filled

Status: fixed

**Found by.** A fixer of the engine, who looked for what can keep [a swap](swap-waits-beside-a-hung-voter.md) waiting.

**How it showed.** From the code, and in a test of the planner. A database that had lost a replica went on wanting such a node, although another had room.

**Cause.** A destination was given up only if it was silent or leaving. These nodes still answer.

**Fix.** It is also given up if its disk is full, or a sync of its log has taken 10 s, and such a node is not chosen for a move (`placement/replicas.go`). It stays wanted while there is no other. Voters are judged as before.

**Test.** `placement.TestAMoveGivesUpANodeThatCannotTakeItsReplica`.

**Cost.** What had been copied there is copied again.
