# A transaction whose repeated COMMIT was told NOT_APPLIED can appear after a rescue

Status: fixed

**How it showed.** In the simulator. Leader A logs a transaction, and is cut off or dies before another replica has it. B and C go
on. The client repeats its `COMMIT`, and is told `NOT_APPLIED`. Then the disks of B and C are lost before A has heard from either,
and the database is rescued from A. It has the transaction.

**Cause.** Three things are promised: a repeated `COMMIT` learns the truth while the old leader is dead; `NOT_APPLIED` is for good;
and a rescue keeps every acknowledged write that the survivor has. They cannot all hold. Take a second history, in which B did get
the entry before A was cut off. B commits it, and tells the repeated `COMMIT` that it succeeded. Then B and C are lost. A has heard
nothing in either history, so its disk is the same whatever it syncs, and in a cluster of three nothing else is left. A rescue that keeps the entry breaks the second promise in the first history. One that
drops it breaks the third in the second.

**What was tried.** [First attempts](wrong15-refused-write-after-a-rescue.md) now wait for every disk. For a repeat, that would
mean `OUTCOME_UNKNOWN` for as long as the old leader is down, which is when the answer is needed. A rescue that dropped the
entries that it does not know to be committed would lose the last acknowledged write of most busy databases, in every rescue. A
leader that synced its commit index before each answer would add a second sync to every write, and would not help where the survivor
is a follower. None of these three was built.

In a cell of more than three nodes, the new leader could have the other nodes record where its term began before it refuses the repeat, as
they [record deletions](rescued-directory-forgets.md). A rescue would ask them, and drop the survivor's older entries from there on. The engine's
half of that was built in two forms: a fourth node, D, stores the starts of the group's terms, and a rescue drops what they rule out. The simulator
stood in for the calls between the nodes. Each history ran ten times:

| History | Drop all that is ruled out | Only after an election without a [leap](forked-histories-go-unnoticed.md) |
|---|---|---|
| As above | Mended | Mended |
| B and C restart before they go on | Mended | The transaction appears |
| The write was acknowledged, and B then starts on [an old disk](restored-volume-looks-like-a-restart.md) | **The rescue destroys its last copy** | Kept |
| The same, and A is back for a moment before B and C go on | Not run | **The rescue destroyed its last copy** |

The first form is worse than the bug, and cannot be mended: A and D hold the same in the second history as in the third. The second form is safe only if
an old disk never votes without a leap. The last row showed that one could. That gap has [since been closed](last-write-of-a-fork-is-overwritten.md),
and the second form then passed that row and 1,500 random runs, of which 7 dropped entries. So it has not failed, but it was not finished or kept.
It lacks the wait before each refusal, the calls, a bound on what is stored, and the question in `db rescue`. It would mend only the first row, and only if D
runs at the refusal and at the rescue. In return a rescue would discard entries of the last replica, on a rule in which any other such gap destroys an acknowledged write.

**Fix.** [The leader records its group's terms in the directory before it refuses](../decisions/rescue.md), and a rescue stops before what they rule out. If that record was on lost disks too, it is [a limit of the fault model](../../docs/reference/guarantees.md#what-no-rescue-can-know).

**Test.** `elastic.TestARepeatedCommitThatWasRefusedIsNotRescued`, `salvage.TestARescueKeepsEveryWriteThatIsNotRuledOut`.

**Cost.** A write to the directory for each term in which such a `COMMIT` is refused. Without the directory, its outcome stays unknown.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
