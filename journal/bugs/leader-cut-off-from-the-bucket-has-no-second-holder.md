# A leader that alone cannot reach the bucket has no second holder

Status: fixed

**Found by.** The tester of [the followers' reserve](../decisions/backup-reserve.md).

**How it shows.** The bucket answers 503 to one leader for over a minute, the log turns over, and that node dies. Its database's history has a gap, which is listed.

**Cause.** A follower kept a copy only if its own probe of the store failed. And a leader that had given up waiting told it to let go.
By the same answer, a reserve could begin at an election after the chain's end, and then did not join it.

**Fix.** Followers ask how far the chain reaches, apart from what may be released. They copy whatever a leader is two rounds late with, for any reason, and drop it once it is saved. The probe is gone.
A leader of 0.1.0 still answers with what it has given up.

**Tests.** In `saver`: `TestFollowersKeepWhatALeaderThatAloneLacksTheStoreHasNotSaved`, `TestAReserveJoinsAChainThatEndsBeforeAnElection` and `TestAReserveHasOnlyWhatIsUnsaved`.

**Cost.** A store that takes over five seconds for a pack now has followers write copies too.
