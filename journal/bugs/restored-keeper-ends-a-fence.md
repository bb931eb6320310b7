# A restored node ended the fence around nodes that were named as lost

Status: fixed

**How it showed.** Two of five nodes are cut off and named as lost, and the other three refuse them, so they are fenced. One of the three is then restored to a snapshot from before that,
and can reach only the lost pair. It waits, rightly, but meanwhile keeps and echoes for them, and they answer clients again. What they acknowledge is later set aside.
The simulator showed it in 10 seeds of 10. It takes one restore, so it is within the budget of [keepers](../decisions/keepers.md).

**Cause.** A refusal was a promise that nobody kept, and a disk acted as a keeper before its own start had been checked.

**Fix.** A refusal is a promise like any other.

- It moves the position of the disk that makes it, and counts towards a fence only once that disk's keepers have the position.
- A disk keeps and echoes only once it is admitted, for peers that list three keepers or more. The others gain nothing by it: one has no majority, and two keep each other.
- A node is called fenced only if it stays so when any one disk that refuses it is restored.

**The cell of four.** If two of four are lost, only one disk can object to a restore of the other, and a start may go on with one keeper silent. To the restored disk and the lost pair,
that is the same as one dead machine and a restart, which must need no operator. So no rule can fence them. The fault was that the rescue said that it had. It now warns "Could not fence", as for two of three.
One lost node of four is fenced once all three others refuse it.

**The cell of three.** The first fix called a node fenced as soon as all its keepers refused it, kept or not. But of two keepers it needs only one. With the two cut off from each other
as they refused, and one then restored, it answered again in 3 seeds of 10 (`sim.TestOneOfThreeIsNotFencedByRefusalsThatAreNotKept`).

**What was tried first.**

| Variant | This history | The other scenarios |
|---|---|---|
| Keep for nobody until admitted | Holds in 10 of 10 | A sole voter among three no longer commits beside a node that waits (10 of 10), and the failure below |
| The first two clauses, without the wait for keepers | Holds in 60 of 60 | `TestNodesRestartAndReadWithNoFreeBlock` fails in 6 seeds of 800, against 4 without |
| That, and 24 blocks of the log kept for starts in place of 16 | Not run | It fails in 37 of 800 |

That test passes 800 of 800 since starts and keeping have [room of their own](../decisions/drafts.md).

**Test.** `sim.TestARestoredKeeperDoesNotEndAFence`, `sim.TestARefusalThatIsNotKeptFencesNobody`, `sim.TestTwoOfFourAreNotCalledFenced`.

**Cost.** A rescue waits up to 3 s for a node whose keepers are away.

When three of five fail at once, the pair no longer goes on as soon as one returns. That one has two silent keepers, so it takes a second, or `node confirm` for the first.
`independent.TestInterface` showed this, by waiting two minutes for a write. No rule avoids it: the three have the same disks and messages as in the history above, with the snapshot taken at the cut.

**Who applies the second clause.** At first the starting disk withheld its word, going by the list that the peer declared. That had two faults. The declared list may be one of two while one of four is still in force, and the unchecked disk
then put it in force (`identity.TestAnUncheckedKeeperPutsNoShorterListInForce`). And the peer took the disk for a keeper that serves: it logged that its wait was over, and 6 s later asked for that running node to be started
(`identity.TestAPairSaysThatItWaitsUntilAThirdIsAdmitted`). Now the node that counts leaves such a disk out, list by list, and its message says which node to confirm.

## Two more ways, both wrongly called fenced

Each took one restore, and had the lost pair answer in 10 seeds of 10 after the rescue had given no warning. The first was a lead from reading, and the second came from checking its proof.

| History | Why the rule failed | Now |
|---|---|---|
| Five nodes. C has dropped E, and lists the lost pair and D. It is restored, and reaches only the pair | With two keepers given up, D alone kept the refusal. But the snapshot lets one keeper be silent, so the pair admitted it | A disk that is left with fewer than *w* keepers records which peers have seen nothing later. Its refusals of those count as not kept, also after its list has changed and it has restarted |
| Four nodes. The lost two had dropped each other, so each lists C and D. They find each other again, and a restored C that still waits | A list of two heeds an unchecked disk. The argument was that lost nodes keep each other anyway, which these did not | A list of one or two is fenced only if no other node is named as lost |

A refusal that is not kept now fences nobody, unless it is the only one. It used to pass if all of a long list refused, but an admitted snapshot is a third voter, and three voters need no keeper.

The tests are `sim.TestARefusalThatOneKeeperHasFencesNoPair` and `TestAPairWithShortListsIsNotFenced`. The fix makes the rescue's warning true. It does not stop these pairs.

**Why half of a cell cannot be stopped.** Two of four that are cut off at once answer nothing: each lacks a second keeper. They answer only if the operator leaves them running in spite of the warning, and

1. they lost sight of the other two one after the other. That is two machines dying in turn, after which a database with its majority must go on. No message tells the two histories apart, so no rule can. Or
2. one of the others is restored and reaches only them. That is a dead machine beside a restart.

A start could refuse the second by letting none of a list of three be silent. Then a cluster of four would need `node confirm` after a power loss that one machine does not survive, and so would five after a second death.
The first would remain, and with it the warning and the duty to switch the machines off. So that was not built.
