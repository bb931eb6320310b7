# A paused leader dated its last write after its successor's

Status: fixed

**How it showed.** `backup.TestEveryMomentCanBeRestoredDespiteFaults` failed once on a busy machine: a fork was refused for a wrong clock, though all nodes had the same.
By the code, after a pause of under two seconds the fork would have lacked the successor's writes without a word. Another run had a fork that was one row short, which was not traced.
This bug gives just that: the writer gave up after 2 s, its repeat changed nothing and was acknowledged, and its next write waited for the paused node too, so no stamp fell.
[Another way](late-stamp-hides-a-successors-write.md) was closed later.
Since the fix, the stamp of every write has been checked against its request and its answer under that test's faults: none of 106,225 writes in 15 runs was dated wrongly.

**Cause.** A change was dated when its leader learned of the commit. One that wakes from a pause reads its followers' old acknowledgements first.

**Fix.** A change is dated at most 200 ms after its proposal, which is less than any silence that brings an election. For that, the entry has the time of the proposal itself, and not of the round's start.

**Test.** `sim.TestAPausedLeaderDatesNoWriteAfterItsSuccessors`.

**Cost.** One more look at the clock for each entry, with backup on. It was not measured.

**Found by.** That fault test.
