# A database's only voter was rolled back in silence

Status: fixed

**How it showed.** The last node after a rescue took a write, was restored from a copy, and served the old state as the latest. With peers,
the same could happen to the writes of its last 0.4 s.

**Cause.** A sole voter answered without sending a frame, and a node with no peer believed any directory.

**Fix.** If the node has a peer, a reply waits until some peer has the node's standing on disk, and a start waits for such peers as for
those that share a group. With no peer, a directory that is known to be a copy serves nothing until `flotilla node confirm`. A lone
node's volume that is restored block by block [cannot be told](restored-volume-looks-like-a-restart.md).

**Test.** `sim.TestSoleVoterAnswersOnlyWhatAPeerHasOnDisk`, `sim.TestCopyWithNoPeerWaitsForAnOperator`, `faults.TestLoneCopyIsRefused`.
The simulator no longer excuses a sole voter's last writes.

**Cost.** A write to a database with one voter takes a round trip and a peer's sync more. While all of the node's peers are away, and not
removed or named as lost, its outcome stays unknown until an operator confirms the node.

**Found by.** The search for bugs in 31ebb87.
