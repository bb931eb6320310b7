# Two restored disks and one dead machine among five lose acknowledged writes

Status: fixed

**Found by.** The tester of known issues.

**How it showed.** C and E are down, and A, B and D take a write. A dies, and B and D are restored block by block from before C and E failed. The four start by themselves, and a read lacks the row.

**Why it was left at first.** Take a second history: at the moment of the snapshots all five lose power, and A never starts again. B and D have the snapshots, C and E have what they had, and A is silent.
So every disk that runs has the same bytes in both histories, and every message is the same. Whatever the four do in one, they do in the other. In the second nothing was restored or lost, and every database has a majority,
so they must serve: five nodes are there to survive one dead machine. Then they serve in the first, where no disk that runs has the write.

**What was considered.**

| Rule | Outcome |
|---|---|
| While a keeper is silent, count only those that are admitted | After a power loss none is, so one dead machine stops the whole cell until an operator confirms. That is `--strict-start`, and contradicts `sim.TestPowerLossOfAllAndOneDeadMachine` |
| Count those that have seen the disk no later than the others have | In the history above all have seen the same |
| Ask the backup | It is off by default, and lags by seconds. A start would come to depend on the bucket |

**Fix.** The proof rules out serving both histories, and not refusing both. [A silent keeper is now excused only if all the others are admitted](../decisions/keepers-that-start-together.md).
The four wait for A, or for `node confirm --all`. If every disk that knew of a write is restored, or an operator confirms a restored one, nothing can tell. [Two restores in turn](keeper-restored-just-before-forgets.md) needed a further rule.

**Test.** `sim.TestNoWriteIsLostToTwoRestoresBesideADeadMachine`, `sim.TestTwoOldDisksAreNeverBelieved`, `identity.TestEveryFateOfACell` and `faults.TestTwoRestoredImagesWaitForTheMachineThatKnew`.

**Cost.** A power loss that one machine does not survive needs one command.
