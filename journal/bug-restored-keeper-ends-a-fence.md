# A restored node ends the fence around nodes that were named as lost

Status: open

**How it showed.** Two of five nodes are cut off and named as lost, and the other three refuse them, so they are fenced. One of the three is then restored to a snapshot from before that,
and can reach only the lost pair. It waits, rightly, but meanwhile keeps and echoes for them, and they answer clients again. What they acknowledge is later set aside.
The simulator shows it in 10 seeds of 10. It takes one restore, so it is within the budget of [keepers](keepers.md).

**Cause.** A refusal is a promise that nobody keeps, and a disk acts as a keeper before its own start has been checked.

**What was tried.** Two clauses: a refusal moves the position of the disk that makes it, and a disk keeps and echoes only once it is admitted.

| Variant | This history | The other scenarios |
|---|---|---|
| Keep for nobody until admitted | Holds in 10 of 10 | A sole voter among three no longer commits beside a node that waits (10 of 10), and the failure below |
| Only not for peers that list three keepers or more. The others gain nothing by it: one has no majority, and two keep each other | Holds in 60 of 60 | The sole voter commits again. `TestNodesRestartAndReadWithNoFreeBlock` fails in 6 seeds of 800, one of them among the ten that always run |
| That, and 24 blocks of the log kept for starts in place of 16 | Not run | That test passes its usual ten seeds, but fails in 37 of 800 |

The second is the commit "identity: try keeping for nobody until a start has been checked", and the next commit takes it out. It is probably right, but has had no random seeds and no real processes.
The test that stops it fails in 4 seeds of 800 without it too: when every disk has no free block, the log may lack the blocks that a start, an election and keeping take. Raising the threshold
reserves nothing, so the third variant only moved the failures to other seeds. Give recovery preallocated room first, and then take the second variant.

Even so a cell of four stays open. There a start may go on with one keeper silent, and that one may be the only disk that knew of the refusal.

**Test.** `sim.TestARestoredKeeperDoesNotEndAFence`.
