# A leader whose file has rotted keeps its database down, though the other two could go on

Status: open

**Found by.** A developer, while writing a script for [a false alarm of the simulator's](bug-simulator-misses-a-split-write.md).

**How it showed.** In the simulator. B was down, and C had skipped for lack of room, so it had a log but no file. The file of A, the leader, rotted where nothing read it.
A committed a write with C, checkpointed it, and only then found the rot. B returned and C got room, but a minute later the database still took no write, and nothing
was being repaired. Once A's node was stopped, the other two went on, with every write.

**Cause.** B has the only sound file, and lacks the last entries. A has freed those, and so declines each of B's requests. C still has them, but only a leader sends entries,
and a leader hands over only to a follower that is level and not damaged (`leader.fitToLead`). B is not the one, and C is not the other.

**What was tried.** No fix was built. Left to try: a leader without a file that has to decline a sound follower hands over to a damaged one whose log begins earlier.
It must first learn where that log begins, which no message tells, or else the two could pass the leadership back and forth. What a rescue does in this state was not tried.

**Test.** `sim.TestDamagedLeaderMakesWayForTheLogThatIsNeeded`, which is expected to fail. It also shows that stopping the leader's node ends the wait.
