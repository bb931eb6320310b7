# A rescue that was refused had an old disk believed

Status: fixed

**Found by.** A tester of the fixes of the control plane.

**How it showed.** One node was restored from a copy, and rightly waited for another, which ran without its volume. The third had missed a write. A rescue
of a name that did not exist got 404, one of a healthy database "needs no rescue", and `--all` was refused since a node was silent. After each of
them the old state was served, and the write was still gone when the volume was mounted.

**Cause.** Every rescue began by giving up all the disks that [nodes waited for](loss1-old-disk-votes-without-a-witness.md), before it had decided anything.

**Fix.** A rescue of one database gives up only those that its nodes or the root wait for, and only once it has a survivor. The exception is a node
named with `--lost` for which the root or the name's shard waits, since nothing can be looked up until then. `--all` gives up the rest, unless a node is
silent or the root cannot be rescued (`rescue/rescue.go`).

**Test.** `simulation.TestARefusedRescueGivesUpNoAwaitedDisk`, `TestARescueOfOneDatabaseEndsAWaitThatStopsTheRoot`.

**Cost.** It takes `--all`, with every node up or named as lost, to end a wait where no database lacks replicas. `flotilla node confirm` needs neither.
