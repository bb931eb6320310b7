# Damage to the logs of two nodes stopped databases that it did not touch

Status: fixed

**How it showed.** After a crash, one bit was flipped in an entry of one database in one node's log, and one in an entry
of another database in a second node's. Each of the ten databases still had two sound replicas, and eight had three. All
stopped.

**Cause.** Any damage to a needed entry retired the whole node, although the log could tell which group was hit.

**Fix.** If only the data of entries has rotted, those replicas alone are set aside, whether that is found at a start or while the node runs
(`multiraft/rot.go`). The node keeps its identity. Why that is safe:

1. *The rest is not in doubt.* Each batch has a hash of all but its entries' data: every term, vote, commit index, base and standing, and each
   entry's index, term and checksum. While that holds, the other replicas have forgotten nothing, nor has the node as a witness. If it does
   not, the node retires as before ([still open](unreadable-batches-in-two-logs.md)).
2. *The replica that is hit never votes or acknowledges again.* It is out of service before the node speaks. To Raft it is a member that is
   down, which is always safe. Only a majority of its group can remove it, and its successor is a learner with a new id.
3. *A crash changes nothing.* Until it is set aside, each start finds the rot again. If a start does not, the bytes are back, and the replica
   has forgotten nothing.
4. *It is no silent witness.* Its entries may be the only sign that another voter's disk is old. The node goes on telling where they ended,
   also after a restart. A strict node or a copy that lacks them elects nobody, and says so. Any other goes on, as beside a destroyed disk.
5. *Nothing is destroyed.* The copy that is set aside has all its entries, the rotted ones too, and they fail their checksums there as well.

Repairing the entry from another replica would also save a database that is hit on two nodes. It was not tried: such a database needs a rescue.

**Test.** `sim.TestRotInEachLogCostsOnlyTheReplicasThatItHit` (two and three logs, with further crashes), `sim.TestRotInOneDatabaseOnTwoNodesStopsNoOther`,
`sim.TestReplicaWhoseEntryHasRottedDoesNotVote`, `sim.TestStrictNodeWaitsForALongerLogWithARottedEntry`, `sim.TestWaitForARottedEntryEnds`,
`raftlog.TestOpenAllowsOnlyRotThatNamesItsStream`. The simulator's seeds must reach it too.

**Cost.** One more flag in two messages between nodes, and one more record in the log. A node goes on using a disk that has rotted, with a warning.
If a running node finds rot and more than entries was hit, it retires only at its next start, unless that part has been freed by then.

**Found by.** The search for bugs in 31ebb87.
