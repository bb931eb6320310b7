# With one disk full, another node's death left databases unreadable

Status: fixed

**Found by.** The tester of disks.

**How it showed.** One disk of three filled while writes went on. Later another node died, and two or three databases of six refused every read for 60 s.

**Cause.** A follower without room skips what it has missed, but only once all its own entries are in its file. This one had logged some for whose checkpoint there was no room, so it could neither catch up nor skip.

**Fix.** If the group has committed an entry that the follower lacks, a majority of the others has had all before it. So the follower then skips although its checkpoint does not fit.
At first it did so as soon as any other, which `sim.TestFollowerSkipsIfTheOneFurtherBehindCannot` caught: a follower that keeps a whole file should go first. So it waits 15 s, and not 10.
The rules that keep the last usable files are as before. One that lacks nothing committed still waits for its checkpoint: its file may have to be copied, and must stand where its log says.

**Test.** `sim.TestDatabaseIsReadThoughItsFollowerCanNeitherCheckpointNorCatchUp`.

**Cost.** The file that such a follower keeps for salvage is older by those entries.
