# A restored keeper that hears from nobody who knew can vouch for a second restored disk

Status: open

**Found by.** Checking the proof of [hearsay](../decisions/hearsay.md).

**How it shows.** D has dropped A or B from its list, as after a cut link. Only A and D hear of a write of B's. A dies, and B and D are restored. D starts, then B does, and goes on without the write.

## Why no rule for starts mends it

Take two things that hold today.

1. **B takes a write if A and D answer it,** whether or not those two reach each other or anybody else.
2. **One dead machine of five needs no operator, unless several others restart just as it dies.**

These two histories differ only in the steps in bold. In both, the link between A and D has been down for long.

| | A loss | An ordinary week |
|---|---|---|
| 1 | B **is snapshotted, and** hangs | B hangs |
| 2 | Later A **is cut off from C and E** | Later A dies |
| 3 | Later **D is snapshotted. B wakes, and by (1) acknowledges a write with A and D. Nothing that they send from now on reaches C or E. A dies** | |
| 4 | D loses power, **is restored,** and starts | D loses power, and starts |
| 5 | Later B **is restored, and** starts | Later B is reset, and starts |

C and E receive the same messages in both, and B and D start from the same bytes. So whatever nodes store or tell each other, steps 4 and 5 end alike in both.
On the right the three faults are far apart, so by (2) B must serve in the end. Then it serves on the left too, without the write.

## What would mend it

| Give up | Rule | Price |
|---|---|---|
| (2) | A keeper that has started while both A and B were away does not vouch for B | The ordinary week needs an operator |
| (1) | Two keepers count together only if each lists B and the other | B takes no write beside one cut link and two nodes that are away, or one in a cell of four. Its list cannot shrink either, since that needs the same two |
| (1) | A keeper with another list answers only once its own keepers have its position | The same. And two cut links among five make every node wait for another |

[All three were built](../decisions/three-rules-for-two-restores.md), and each fails some of the simulator's fault tests. Each stops a cluster after three ordinary faults, to catch two restores beside a death and a cut.
`serve --strict-start` already gives up (2), for operators who do restore snapshots, and the guarantees state the limit.

**Tests.** `sim.TestNoWriteIsLostToAKeeperThatWasNotTold` is expected to fail. `sim.TestRestartsInTurnBesideADeadMachineNeedNobody` has the ordinary case, and `sim.TestAStrictStartCatchesWhatNoKeeperWasTold` the flag.
