# With one disk full, another node's death left databases unreadable

Status: fixed

**Found by.** The tester of disks.

**How it showed.** One disk of three filled while writes went on. Later another node died, and two or three databases of six refused every read for 60 s.

**Cause.** A follower without room skips what it has missed, but only once all its own entries are in its file. This one had logged some for whose checkpoint there was no room, so it could neither catch up nor skip.

**Fix.** If the group has committed an entry that the follower lacks, a majority of the others has had all before it. So the follower then skips although its checkpoint does not fit.
At first it did so as soon as any other, which `sim.TestFollowerSkipsIfTheOneFurtherBehindCannot` caught: a follower that keeps a whole file should go first. So it waits 15 s, and not 10.
The rules that keep the last usable files are as before. One that lacks nothing committed still waits for its checkpoint: its file may have to be copied, and must stand where its log says.

**Test.** `sim.TestDatabaseIsReadThoughItsFollowerCanNeitherCheckpointNorCatchUp`.

**Cost.** Its database waits those 15 s: reads came after 17 s in the first scene. The file that such a follower keeps for salvage is older by those entries.

**Not followed up.** The same tester saw, without a script that repeats it, a full node use up its own reserve. One follower had skipped a database that then took half a reserve of updates while the third node was down.
By reading, `spillNext` rewrites all held entries without asking for room, and `acceptGrowth` goes on logging other databases below half the reserve.
Also, a follower that had skipped refused writes in place beyond its credit, perhaps because `receiveRoomRequest` charges growth to a damaged file.
