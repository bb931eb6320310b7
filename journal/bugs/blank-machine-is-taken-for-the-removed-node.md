# A blank machine that joined under a removed node's name was taken for that node

Status: fixed

**Found by.** A developer, while looking into simulations that failed once in a hundred runs.

**How it showed.** `n5` was removed, and its machine was started again with an empty directory and `--join`. The member that it asked had been cut off
during the removal. It was let in, and then exited as removed, with a directory that it could never start from. No write was lost.

**Cause.** A member that has lost its disk is let in without the root, which may have no majority until it is back. A member that had missed the removal took
the newcomer for such a one, since it had the same name and addresses.

**Fix.** The member first reads the root, if that answers within a second (`members/joining.go`). A newcomer that is let in without a new version also asks its cell
and the root's nodes, and joins through one that is further on (`bootstrap/bootstrap.go`).

If neither of the two can reach any node that knows of the removal, the newcomer is let in. Its record says so until it has read the root. If it first learns of the removal, and holds no copy of anything,
it drops that record and joins as a new node (`members/presumed.go`), as it would have if it had started a little later.

**Test.** `simulation.TestABlankMachineIsNotTakenForTheRemovedNode`, `simulation.TestABlankMachineThatWasTakenForARemovedNodeJoinsAnew`. The tests that replace a machine no longer wait until all have heard of its removal.

**Cost.** A node that returns with an empty disk waits up to a second longer if the root has no majority, and another if one of those nodes is silent.
