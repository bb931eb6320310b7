# A leader that alone cannot reach the bucket has no second holder

Status: open

**Found by.** The tester of [the followers' reserve](../decisions/backup-reserve.md).

**How it shows.** The bucket answers 503 to one leader for over a minute, the log turns over, and that node dies. Its database's history has a gap, which is listed.

**Cause.** By the code, a follower keeps a copy only if its own probe of the store fails. And a leader that has given up waiting tells it to let go.

**To try.** Keep whatever a leader is some rounds late with, and have leaders say what is saved apart from what is given up.

**Test.** `saver.TestFollowersKeepWhatALeaderThatAloneLacksTheStoreHasNotSaved` is expected to fail.
