# A write was proposed on the room of a follower that could not catch up

Status: fixed

**How it showed.** In 2 of 13 runs in which a tenant filled three disks, with no other fault, writes ended as unknown where a refusal is promised.
In the run whose logs were read, the database stalled for ten seconds, until a follower gave up its file.

**Cause.** One follower was full. The other had 56 MiB of room, and lacked a copy of 66 MiB. The leader counted that one's room for the next write,
which it could never take.

**Fix.** For a write that makes the file larger, a follower's room counts only if it also covers the recovery that it was last offered, or if no other follower is at work.

**Test.** `sim.TestWriteIsNotProposedOnTheRoomOfOneThatCannotCatchUp`. No write ended as unknown in 10 more such runs.

**A second cause.** The size that was last offered is too small once a truncated file has grown again. The test failed in 3 seeds of 150 for that, and was for a while made to stop
at a truncation, which hid the bug. The file's growth since the offer now counts too, the test runs to its end again, and 150 of 150 pass.

**Cost.** Such a database does not grow until one of the two has room, where a skip used to let some through. Entries that make a file far larger than
they are count only with their own size, so a follower that lacks those can still be counted.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
