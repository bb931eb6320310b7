# Elections without ticks

**The problem.** Raft finds a dead leader by ticking every follower. Before this project, 3,600 ticked
replicas were measured at 13 to 15% of a CPU while idle, and a failover by timeouts at 3 s. Once
followers stop ticking, two things in etcd/raft stop working: nobody campaigns, and under `CheckQuorum`
a follower refuses every vote for ever, since its lease is counted in ticks.

**Options.**

1. Keep `CheckQuorum`, tick awake groups, and call `ForgetLeader` when a node dies. This was the starting
   design. Its known trap is that a late frame from the dead node makes the follower believe in it again.
   It also draws election timeouts from a process-wide random source, which a simulator cannot seed
   without running one seed per process.
2. Turn `CheckQuorum` off, never tick a follower, and do the lease's job in the engine.

We built only the second, because on reading `raft.go` it needed less code than working around the first.
It was not a measured trade-off.

**How it works.** A follower believes in the last replica that acted as leader for as long as that
replica's *node* is healthy and has the same boot id. The belief is computed, not stored, so there is
nothing for a late frame to undo. While it holds, the follower turns pre-votes down. When it ends, the
survivors campaign in an order they all derive alike: the replica last voted for, then a hash of group and
replica, 100 ms apart. Busy groups do so in the round in which the link broke; sleeping ones go through a
paced backlog, or elect on first use. Leaders are ticked only to make Raft send a heartbeat.

A leader that is cut off never steps down. It has no need to: it cannot commit or confirm a read, it refuses
new work as soon as it sees no quorum, and the first message of a later term deposes it.

**Cases that needed their own thought.**

- *One link is cut.* The follower behind it pre-votes, the other still hears the leader and answers `led`.
  No term changes, and the waiting requests learn where to go.
- *The believed leader is alive but was deposed unseen.* A candidate that has seen a later term than the
  believed leader's is always heard, or a follower that missed the change would veto elections for ever.
- *The chosen survivor has the shorter log.* The other sees that in the pre-vote and campaigns at once.
- *This node was paused.* It forgives its peers the length of its own pause, or it would declare all of
  them dead on waking.
- *A vote request leaves before its term is on disk* with asynchronous writes. The engine holds it.

What load added to this is in [failover.md](failover.md). Failover times are in [docs/performance.md](../../docs/performance.md).
