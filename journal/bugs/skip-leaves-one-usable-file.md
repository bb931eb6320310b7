# A follower that gave up its file for room could leave only one that was of use

Status: fixed

**How it showed.** In the simulator, in one seed of 40,000. One replica is away and falls behind. The second has all that is committed, but
its disk fills before the leader's next write arrives, so it skips: its file goes out of use. Then the leader dies as the first returns.
The two are a majority, and yet the database answered nothing until the leader was back. No write was lost.

**Cause.** Skipping relies on the others having what the follower gives up. That holds for writes that it has missed, but not for those
that it helped to commit. The replica that returns needs those, and they were only in a file that was never used again.

**Fix.** A follower that has missed nothing committed still has a whole file, and a log that continues it. The log now records that, the file
keeps its name, and if the replica comes to lead it sends the file and then the entries. That takes no room on its own disk. It ends once a
majority with usable files has gone further. A follower that did miss committed entries needs nothing of the kind: the others have those, and so all before.
Refusing such a skip was tried first, and undone: the database could then not be read while one node was down and another full.

**Test.** `sim.TestMajorityGoesOnAfterALevelFollowerHasSkipped`, with and without room, and a restart, in between.

**Cost.** One more flag in a replica's record in the log. An earlier build that finds it set exits 65.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
