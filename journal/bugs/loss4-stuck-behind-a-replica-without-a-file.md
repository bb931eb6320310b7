# A majority was stuck for good behind a replica that had no usable file

Status: fixed

**How it showed.** One follower had skipped entries for want of room, and the leader went down. The two that were left had
every write, and never answered again. A rescue then lost a write. The same followed when the replica had given its entries
up because its file was unusable.

**Cause.** The replica without a file had the longer log, and so led. The other had the entry at which that log begins, but
did not know that it was committed, and a recovery pulls from the commit index. The leader had neither those entries nor a
file, and Raft sends nothing, not even the commit index, to a follower that far behind.

**Fix.** With each offer the leader sends an empty append, at the last entry that the follower may have and no earlier than
the start of its own log (`leader.compareLogs`). If the logs agree there, the follower learns the commit index and pulls from it.

**Test.** `sim.TestMajorityGoesOnAfterEntriesWereSkipped`, `sim.TestMajorityGoesOnAfterEntriesWereGivenUp`.

**Cost.** One more small message a second for each replica that waits for a recovery.

**Found by.** The search for bugs in 31ebb87.
