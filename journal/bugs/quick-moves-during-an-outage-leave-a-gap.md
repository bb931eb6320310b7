# Quick moves during an outage, and a leader's death, left a gap

Status: fixed

**Found by.** Reading, after [an earlier fix](move-during-an-outage-leaves-a-gap.md). The simulator then showed it at its first seed.

**Cause.** A newcomer begins with a copy of the file, and while the store is away no move waits for an upload. Followers copy what is unsaved every five seconds, so one that left took the last seconds with it.

**Fix.** A replica that hears of its removal stays until its node has copied what is unsaved into the reserve, where a leader finds it later. It waits for at most five seconds, and not during a stop.
The node drops that copy once the database's leader says that it is saved.

| Option | Why not |
|---|---|
| Send the changes to the successor | Its log cannot take entries from before its file, so that needs a new message and a second store |
| Have the leader hold the move until the followers' next round | By estimate up to 17 s for each move of a busy database, and still no proof |

**Test.** `sim.TestNoGapFromQuickMovesWhileTheStoreIsAway`.

**Cost.** With backup on, a removed replica goes a question and one small synced file later. That was not timed.
