# A follower whose disk hung kept a message for each read

Status: fixed

**How it showed.** In the simulator, 1,000 reads at the leader left 1,004 answers in the follower's memory.

**Cause.** Each read's heartbeat made Raft ask the follower again how far its log went, and each answer waited for the sync.

**Fix.** A follower ignores empty appends while 16 of its messages wait for its disk.

**Test.** `sim.TestFollowerWithAHungDiskHoldsFewAnswers`.

**Cost.** None known.

**Found by.** The search for bugs in 31ebb87.
