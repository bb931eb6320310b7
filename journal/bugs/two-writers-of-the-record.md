# Two writers shared the temporary file of `cluster.json`

Status: fixed

**Found by.** A tester of the control plane.

**How it showed.** With slow syncs, a node that served new tokens while the topology changed logged "could not record the time": its temporary file had gone.
Nothing worse was seen. But one writer could empty that file just as the other gave it its name, or put back an older time.

**Cause.** [Recording the time](access2-revocation-with-slow-clocks.md) added a second writer of the record, which took a lock that the first did not.

**Fix.** They take turns, and each writes the latest of both (`members/follow.go`). A slow write of the time no longer holds up a change of the topology in memory.

**Test.** `members.TestTheTimeAndTheTopologyAreRecordedInTurn`.

**Cost.** None known.
