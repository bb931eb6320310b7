# A node that was drained at once lost its last requests

Status: fixed

**Found by.** A tester of the fix for a removed machine that acts as a member.

**How it showed.** A node with a slow disk and no replicas was removed just after another one. Calls that it had accepted waited up to 3 s, and got `NOT_APPLIED` or `OUTCOME_UNKNOWN`. No write was lost.

**Cause.** [A node that is told of its removal falls silent](removed-machine-is-a-member-for-a-moment.md), unless it knows itself to be drained. This one was still recording the topology from before its drain.

**Fix.** A drained node is removed only once it has adopted the topology in which it drains (`rescue/nodes.go`). That does not wait for its disk.

**Test.** `simulation.TestADrainedNodeWithASlowDiskCanFinishItsRequests`.

**Cost.** One more call. The removal gets `NOT_APPLIED` if the node answers, is behind, and cannot fetch the topology: try again, or stop it first.
