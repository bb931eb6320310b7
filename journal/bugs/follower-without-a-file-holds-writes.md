# A busy database refused writes for 10 s when a node returned as the logs turned over

Status: fixed

**Found by.** [A measurement of faults](../measurements/faults-again.md#what-stands-in-the-way), once. That run was not traced, but the simulator shows the same from the cause that was guessed there.

**Cause.** A follower had begun to pull entries, and other databases' writes then turned the log over. Its leader took it to be outrun, and held its own writes back for a copy that was still waiting for its turn.

**Fix.** A leader draws that conclusion only for a follower that has been sent a file before.

**Test.** `sim.TestNoWriteWaitsForAFollowerThatHasYetToBeSentItsFile`.

**Cost.** A follower that really is outrun may be sent one more copy before writes are held for it.
