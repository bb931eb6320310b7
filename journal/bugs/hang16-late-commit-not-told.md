# A sleeping leader never told its follower of a late commit

Status: fixed

**How it showed.** In the simulator, a replica of an idle database stayed one entry behind for good.

**Cause.** The leader had gone to sleep while it could commit nothing. Its own sync then committed the entry, and only a
leader that is awake announces a commit.

**Fix.** A commit wakes the leader.

**Test.** `sim.TestLateCommitWakesItsLeader`.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
