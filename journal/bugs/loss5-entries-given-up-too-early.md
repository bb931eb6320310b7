# A replica with an unusable file gave up entries that only one other disk had

Status: fixed

**How it showed.** In the simulator: one file was unusable and a second node's disk hung. After a power loss there, the loss
of the third disk took an acknowledged write with it.

**Cause.** The leader took a follower's commit index for proof that the follower had those entries on disk. A follower
reports that index before it has synced them.

**Fix.** Only entries that a follower has acknowledged count, and the replica that is to give them up never counts itself
(`leader.keptWithout`).

**Test.** `sim.TestEntriesAreGivenUpOnlyOnceTwoOtherDisksHaveThem`.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
