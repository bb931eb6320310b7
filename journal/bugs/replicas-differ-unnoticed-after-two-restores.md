# After two restores, replicas differed unnoticed, and the last copy of a write was destroyed

Status: fixed

This also covers `returned-volume-drops-the-last-copy`. That the cluster goes on without the write is [another matter](two-restored-disks-of-five-lose-writes.md).

**Found by.** The tester of known issues.

**How it showed.** Three of five nodes take a write. Two of them are restored, and the cluster goes on without the third. When that returned, status was healthy, `verify` said that the replicas differ,
and reads changed with the leader. The next write had the odd replica repaired as damaged. If its node had run on an empty directory meanwhile, the replica was deleted as replaced.

**Cause.** There were two.

1. Histories are compared by terms, and each had held one election, in the same term.
2. Only entries that a replica knew to be committed were compared. A commit index is saved late, so after a crash the last acknowledged writes look like any that a leader may overwrite.

**Fix.**

1. An election skips a random number of terms, up to 2^24, if the candidate or a backer has not heard some voter since its start. A restored voter is always such a one, or it would have been found out.
   The leap follows a pre-vote that was won. The leaps of d1d15c9 came before it, where they can depose a sound leader.
2. A node whose disk was found old says so in its frames. One that hears that of two, with no moment between at which the cell was whole, treats all the writes that it has as acknowledged, and records that.
   A replica is then set aside before it gives one up. None of this decides who may vote.

Such a copy makes status *at risk* until it is purged. Those that follow an operator's `node confirm` stay a warning. No format changes: 0.1.0 ignores the flag, the hint and the record.

**What is left.** A restored disk that had promised nothing since its snapshot cannot be found out. If the third also lost power before it saved the commit, its disk is exactly that of one restore and a write that never counted.
That takes a failure of all three within the 750 ms in which the two silent nodes are not yet missed. To hold on after one restore would cost a database its majority in a case that loses nothing, as
[the stand-in's entry](../decisions/restore-beside-a-stand-in.md) shows.

**Test.** `sim.TestTwoHistoriesShareNoTerm`, `TestLastCopyOutlivesTwoRestores` and `TestVolumeThatReturnsAfterTwoRestoresKeepsItsWrites`. Every random run fails if a replica is taken for forked without cause.

**Cost.** After a leap a term takes four bytes in place of one, and the new leader turns each node's first forwarded call back once. After two restores, a write that was never acknowledged can be kept too.
