# An old disk voted though all its witnesses answered

Status: fixed

**How it showed.** With one node down, the other two acknowledged a write and crashed. One lost that write, to a copy of its disk or to
one flipped bit in the log's last batch. All three started, nobody objected, and the two without the write elected a leader.

**Cause.** A witness writes down what it has seen with its next batch, up to 50 ms later, and a leader answers its client before anyone has
heard of its own sync. So the last moment of a disk's life has no witness.

**Fix.** The write itself is in the other node's log. So each answer to a starting node now says where the peer's logs end, and a replica
votes for nobody, itself included, whose log is behind any of those. No time enters into that. If the peer that is ahead goes away before
the election, the replica waits for it, unless the node would have been allowed to start without it. `multiraft/ends.go` has the argument.
The other way to a proof, a witness that is on disk before each reply, would put a second sync or the slowest replica in every write's path.

**Test.** `sim.TestOldDiskElectsNobodyWhoLacksItsLastWrite`, `sim.TestUncommittedEntryOnADeadNodeStopsNobody`, and random runs in which the
witnesses crash at the moment of a rollback.

**Cost.** Nothing on a write's path. A start takes one more message from each peer, of about 15 bytes for each database that the two share.
After a restart the longest log must win the first election. If its node dies just then, and the start had depended on it, those databases
wait for it or for an operator.

**Found by.** The search for bugs in 31ebb87.
