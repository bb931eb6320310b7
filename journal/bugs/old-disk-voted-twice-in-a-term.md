# An old disk voted twice in one term

Status: fixed

**How it showed.** In the simulator, even with `--strict-start`. A node was restored from just before a vote. The leader that it had made
lost power before its next sync, and so no witness had seen the vote. The term then got a second leader. No write was seen to be lost:
the first leader had committed nothing. But Raft tells entries apart by their term, and relies on each having one leader.

**Cause.** A starting node was told where the other voters' logs end, but not which terms they had reached.

**Fix.** It is told both. A replica moves up to the highest such term before its first election, and gives and counts no vote in it.

**Test.** `sim.TestOldDiskDoesNotVoteTwiceInATerm`.

**Cost.** One more number for each database in a peer's answer. An election that is under way as a node starts may have to be repeated.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
