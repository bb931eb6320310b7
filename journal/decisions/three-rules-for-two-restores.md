# Three rules against two restores beside a cut link

**The problem.** [A restored keeper that was not told](../bugs/restored-keeper-that-was-not-told.md) lets a second restored disk serve without an acknowledged write. Three rules would mend that, and their prices were known only from reading.
We would take one if the existing fault tests passed with it unchanged.

**What was built.** Each went into package `identity`, and ran under the simulator with two takes of each scenario and twelve histories. The first two ran the 155 tests of the files that play cells, and the third all but the planted bugs and the random seeds.
B is the disk that promises, and A and D are its keepers.

| Rule | As built | The loss | Tests that pass without it and fail with it |
|---|---|---|---|
| 1. A keeper that has started while two were away vouches for neither | D doubts B if it has heard neither B nor some other node since its start | Caught | 7, such as `TestSingleRestartsBesideADeadMachineNeedNoOperator` and `TestRestartsInTurnBesideADeadMachineNeedNobody` |
| 2. Two keepers count together only if each lists B and the other | B looks at their declarations. Any three count too | The write is refused | 5, such as the second of those, and `TestSoleVoterStartsBesideNodesThatItDoesNotWatch` |
| 3. A keeper with another list answers once its own keepers have its position | See below | Caught, and the write goes through | 3: `TestTwoNodesStartOnOldDisks`, `TestNodesThatStopOneByOneAreAllClean` and `TestStopIsNotCleanAfterPeersWereConfirmedBehindAFirewall` |

The first two were sketches of a dozen lines, and some of their failures may be the sketch's. But each fails the test that has the ordinary twin of the loss, as the proof says that it must.

**The third came close.** We had expected two such keepers to wait for each other for ever. They need not: a position that has moved only to keep another's needs no more than to be stored, and the header can tell that apart from being kept.
With that, a cell whose lists agree sends and writes nothing more, and the ordinary twin passes. It took about 200 lines and a new field, and is commit 8e6fe87b. 9136a1b6 removes it.

What fails is the rule itself. A keeper that cannot reach two of its own keepers can keep for nobody. In the first of those tests, which we traced, D still listed disks that had been replaced. A and B were a sound majority, needed D to change their lists, and never took a write again.
In the last, three of five had stopped in turn, so that their lists differed, and took no write after an operator had confirmed them. The second was not traced. While stuck, two keepers also kept each other writing at the speed of their disks.

By reading, it would not have closed the hole either. If D's snapshot is from a time when it listed only B and one other, B alone may know that it is old.

**The choice.** None. Each turns ordinary faults into an outage, to catch two restores beside a death and a cut. `serve --strict-start` remains for those who restore snapshots.

## Two neighbours of that bug

- **A snapshot from a history that has ended** passed if it had got further than the one that replaced it, since hearsay compared positions. [That is mended](../bugs/hearsay-compares-positions-alone.md).
- **A volume that returns after a stand-in** [retires nobody](restore-beside-a-stand-in.md), also if two disks were restored. We had taken that for a further loss, and meant to have keepers record which position has counted. It is none.
  The two must first have passed their starts, by this bug, by `--trust-disks` or by a wrong confirmation. The volume then still finds that its history differs, sets its replica aside with the write, and says so, as it does without a stand-in.
  To retire the restored disks too would save nothing. `sim.TestLastCopyOutlivesTwoRestoresBesideAStandIn` now holds that.
