# A leader whose file has rotted keeps its database down, though the other two could go on

Status: fixed

**Found by.** A developer, while writing a script for [a false alarm of the simulator's](simulator-misses-a-split-write.md).

**How it showed.** In the simulator. B was down, and C had skipped for lack of room, so it had a log but no file. The file of A, the leader, rotted where nothing read it.
A committed a write with C, checkpointed it, and only then found the rot. B returned and C got room, but a minute later the database still took no write, and nothing
was being repaired. Once A's node was stopped, the other two went on, with every write.

**Cause.** B has the only sound file, and lacks the last entries. A has freed those, and so declines each of B's requests. C still has them, but only a leader sends entries,
and a leader hands over only to a follower that is level and not damaged (`leader.fitToLead`). B is not the one, and C is not the other.

**Fix.** A leader without a file says so as it declines, and the follower [asks the other replicas](../decisions/repair-by-pages.md). A hand-over to the replica with the longer log was weighed.
It needs a message that tells where each log begins, or two damaged replicas could pass the leadership back and forth.

**Test.** `sim.TestDamagedLeaderMakesWayForTheLogThatIsNeeded`.
