# With all disks full, a database could be neither read nor deleted, for good

Status: fixed

**How it showed.** Tenants filled three equal disks, with no other fault. One follower had some room, but too little for all
that it had missed. The other lacked only the last entries, and was full. The database committed nothing more, through restarts.

**Cause.** Each follower was passed over for the other's sake. The full one was sent nothing, since the other had room. The
other's recovery was not urgent, since the full one was nearly level. So no follower ever skipped.

**Fix.** Both decisions count only followers that could acknowledge the next entry (`leader.commitsWith`): not one that needs a
recovery, whose log is jammed, or that has just said that it has no room. If neither has room, the one that is further behind skips.

**Test.** `sim.TestFullFollowerStandsInForOneThatCannotCatchUp`, `sim.TestOneOfTwoFollowersWithoutRoomSkips`.

**Cost.** A full follower uses its reserve while the other is catching up, where the group used to wait.

**Found by.** The outside check of the promises.
