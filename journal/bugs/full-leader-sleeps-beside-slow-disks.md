# A quiet database keeps a leader whose disk is full

Status: fixed

**How it showed.** On a crowded machine, `faults.TestFullDisk` waited two minutes for one quiet database of 200. Its leader's disk was full, and the other two had room.
In the same run, the full node of `TestFollowerWithoutRoomAmongFive` led for 7 s, and the test then did not find it needed for a majority. That its replica had been moved away meanwhile is a guess.

**Cause.** A full leader handed over only to a follower whose disk was not slow. If both were just then, the group went to sleep. A peer that stops being slow wakes no group,
and nor does a write that is refused before it is proposed. The code was the same at 8c37632c. The nodes' logs do not say which disks were slow, so the cause was found by reading, and then shown in the simulator.

| Option | Outcome |
|---|---|
| Wake such groups from time to time | Writes stay refused for as long as the followers are slow |
| Wake all groups when a peer stops being slow | The same, and each slow spell would cost a sweep |
| **A full leader gives way to any follower that has room and logs** | Chosen. A slow write is better than a refused one. The group cannot bounce back, since a slow leader gives way only to a disk with room |

**Test.** `sim.TestAFullLeaderHandsOverToASlowDisk` fails without the fix.
