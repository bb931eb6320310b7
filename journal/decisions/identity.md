# Noticing a disk that went back in time

**The problem.** A node restored from a copy has a perfectly valid log that lacks votes and entries it has
acknowledged. If it votes, a committed write can be lost. Nothing on the node itself can show this.

**Options.** A boot counter at the peers fails because it grows back: restore, restart twice, and it is
level. A disk UUID survives a restore. Checking Raft indexes per group (a heartbeat that commits past the
follower's log) catches only groups whose leader is still in the same term; we keep it as a second line.
What remains is the design's: peers witness a random boot id and a synced position.

**What we added while building it.**

- *The evidence must not be overwritten.* If a peer stored each frame's standing, the restored node's
  first frame would replace the proof against it. A peer listens to a new boot only once that boot has
  quoted, and so checked, what the peer remembers.
- *Witnessing must not count as progress.* Storing a peer's position is a log write, which would move the
  own position, which the peer would store, for ever. Only batches about groups move it.
- *Incarnations are ordered,* so that a peer can tell a wiped node from a late frame of its former self.
  The clock gives the first guess. A peer that remembers a later one objects, so a wrong clock costs a
  restart and nothing else.
- *Replacing the replicas needs no coordinator.* Each member records its node's incarnation. A leader that
  sees a later one removes the member and adds a learner on the same node.

**Its limit.** A witness stores what it saw with its next log write, at most 50 ms later. A rollback that no
surviving peer has on disk or in memory cannot be seen; see [docs/reference/guarantees.md](../../docs/reference/guarantees.md).
Holding each reply for the witness's sync would close that window at the price of a second sync per write.

## Details that the manual leaves out

These hold for 0.2.0.

### What is rebuilt

| The disk | What is rebuilt |
|---|---|
| Is empty or was restored, or its log alone was | All its replicas |
| Was missing for a while, and is back | Those that were replaced or created meanwhile |
| Is a copy, started while the node runs elsewhere | Nothing: the copy exits |
| Has a database file that is damaged, missing or older than the log | That file |
| Has damage in the data of log entries that are still needed | The replicas whose entries those are |
| Has one flipped bit elsewhere in its log, or a bad sector in a part that nothing needs | Nothing |
| Has other damage in its log, such as a lost or unreadable sector | All its replicas |
