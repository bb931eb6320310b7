# Recovery outside Raft

**The problem.** Raft's `Storage.Entries` is a synchronous call, and one goroutine runs every group. If a
returning node made leaders read old entries there, each read would stall thousands of groups; and Raft
would send to all of the node's replicas at once, at the leaders' pace. Other systems collapsed exactly so.

**Options.**

1. Let Raft read the log, and throttle by limiting messages in flight. The limit is per group, so the
   receiver still gets the sum of hundreds of them, and the reads still block the loop.
2. Keep all entries that might be needed in memory. Thirty seconds of month end are hundreds of megabytes.
3. Tell Raft that whatever is not in memory is compacted, and that no snapshot is available. It then sends
   nothing. The engine does the rest, on the receiver's schedule.

We chose the third by reasoning; the others were not built.

**How it works.** The leader sends an *offer* with a priority. The receiver queues offers (no quorum
without this replica, then busy, then quiet), runs a few at a time [at a pace](returning.md), and *pulls* one
piece at a time. The leader answers with entries or with the file, whichever is smaller. A piece of log is
an ordinary `MsgApp` built by hand, so Raft's own checks apply and its own acknowledgement moves the
leader's progress. A file never goes through Raft's snapshot code: the replica is frozen, the file is
installed, and a new `RawNode` is made from the log, as after a restart. That one path also serves a new
replica, a damaged file whose log is fine (which Raft's `restore` would ignore), and an operator's rescue.

There is no state to lose. A leader repeats its offer, and a recovery that fails anywhere just ends.

**A hole closed on paper.** A late offer could recreate, empty, a replica that had since been promoted,
had voted and been removed; etcd's learners do vote. Tombstones per group would grow without a bound.
Instead the leader pins the file only after a quorum check, and a node starts a replica from nothing only
if that linearizable configuration has it as a learner.

**Lost members go first.** A move adds a learner before it removes a voter. A member whose node has lost
its disk is removed first: it protects nothing, and this way a node never has two members of one group, so
an offer for a higher replica id proves that the old one is gone.
