# On full disks a database refused every `DELETE`, though two of its nodes could take it

Status: fixed

**Found by.** The tester of disks.

**How it showed.** Three disks were within their reserves, and one had less than half of it left. The databases that this one led refused a `DELETE` of one row for all of 60 s. Once it was killed, they took it.

**Cause.** A leader gave way only to a follower that was above its whole reserve.

**Fix.** A leader that can take no write at all also gives way to a full follower, if the credit of a majority without it has shown room for writes in place for 10 s.

**Test.** `sim.TestALeaderWithoutRoomForADeletionGivesWayToFullDisksThatHaveIt`.

**Cost.** One handover for each such database that is called.
