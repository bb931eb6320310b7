# A write that was told NOT_APPLIED could appear after a rescue

Status: fixed

**How it showed.** In the simulator, which had been taught to excuse it: a deposed leader refused a write because another
entry had committed in its place. The database was then rescued from a replica whose disk still had the write.

**Cause.** A rescue keeps all that the survivor's log holds. That another entry has committed is proof only for the group as it was.

**Fix.** The deposed leader refuses such a write only once every replica, itself included, has the other entry's commit on disk
(`multiraft/overwritten.go`). If that takes more than a second, or the configuration has changed, the outcome is unknown. The
simulator's excuse is gone. [A repeated `COMMIT`](wrong15-repeated-commit-and-rescue.md) is not covered.

**Test.** `sim.TestRefusedWriteIsNotRescuedFromItsOwnLeader`, `sim.TestRefusedWriteIsNotRescuedFromAFollower`.

**Cost.** Two new messages between nodes. A write that a deposed leader had proposed is refused a tenth of a second or so later.
While a replica is out of reach or its disk hangs, it ends as `OUTCOME_UNKNOWN` after a second, and is run again only if it has a key.

**Found by.** The search for bugs in 31ebb87.
