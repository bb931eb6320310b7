# A node passed for drained while a replica was on its way to it

Status: fixed

**Found by.** `independent.TestPromisesWithTrustedDisks`, once. A node joined, and was drained and removed three seconds later. It exited 1, with one replica of a ledger. Nothing was lost.

**Cause.** From its log and by reading: a move to the new node had begun before the drain. A replica counts only once its file is installed, so the node reported none, and the copy ended during the removal.

**Fix.** A node that is copying a replica is still draining, and a removal asks once more. `status.TestANodeIsNotDrainedWhileACopyIsOnItsWay` has the rule; the race itself was not reproduced.

**The rest of the race.** A move that was planned before the drain, and whose copy was first offered during the removal itself, could still arrive, and so could a creation. Now a draining node that holds nothing
takes no replica, from before it first reports that. It had been left because a group with nowhere else to go would copy for ever. But a refused offer copies nothing, and the group goes on with its voters until it is given another node.
`sim.TestADrainedNodeTakesNoReplicaAndItsGroupGoesOn` has both.
