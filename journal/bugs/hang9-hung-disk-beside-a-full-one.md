# One hung disk and one full disk stopped even reads

Status: fixed

**How it showed.** In the simulator, a new leader could commit nothing while one follower's disk hung and the other's was
full. Killing the first node cured it. A large write was also begun on room that only the hung disk had.

**Cause.** A node whose disk hangs is still reachable. The leader counted on it when it decided whether the full follower
was needed, how urgent its recovery was, whether it should skip, and whether a majority had room.

**Fix.** Those decisions count only replicas that can acknowledge (`member.working`).

**Test.** `sim.TestFullDiskStandsInForAHungOne`, `sim.TestFullDiskCatchesUpToStandInForAHungOne`,
`sim.TestNoWriteIsProposedOnTheRoomOfAHungDisk`.

**Cost.** A full disk's reserve is used sooner: once another has hung for a second.

**Found by.** The search for bugs in 31ebb87.
