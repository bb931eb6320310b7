# One fork by time lacked a write that had been acknowledged 11 ms earlier

Status: open

**Found by.** [The independent check of 0.1](../measurements/promises-of-0.1.md#what-it-found), in one fork of 1,363. Three nodes had just restarted, on crowded CPUs.

**Cause.** Not traced. Two later fixes fit it: [a paused leader dated a write late](paused-leader-dates-a-write-late.md), and [such a stamp hid a successor's write](late-stamp-hides-a-successors-write.md).

**Tried.** The recorder ran for three minutes on three nodes and crowded CPUs, with 27 kills, stops and restarts. Its judge allows a time 100 ms either way, and so could not have seen this bug. The record was therefore judged again with 1 ms.
All of its 43 forks by time held. That is too few to rule out one in 1,363, so it stays listed.

**Test.** `TestAForkByTimeHasTheWritesThatFollowedARestart` in `test/backup` allows no slack. It calls `ExpectRace`, and has not shown the bug.
