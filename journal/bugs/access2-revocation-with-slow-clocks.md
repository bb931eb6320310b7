# With clocks that were behind, a revocation revoked nothing

Status: fixed

**How it showed.** The nodes' clocks were set back a minute. A token from `flotilla token --db` outlived a revocation, and opened the next
database of its name. So did one from a clock that was an hour ahead, through the node that had that clock.

**Cause.** A cut-off was the latest of some present wall clocks, and only the node that took a call looked at the token's date.

**Fix.** A node's time for tokens (`auth.Clock`) is the later of its wall clock and of its start plus the time that has elapsed. A leader refuses a token
that is dated more than 5 s beyond that, and notes the dates of those that it serves. The latest goes into `cluster.json`, in the background and at a clean stop.
A revocation or deletion asks the whole cell, and takes a cut-off above all of these. Keeping the highest reading of the wall clock was rejected: one wild step forward
would spoil every later token. The guides now use `flotilla db token`, which needs no clock. [What is left](token-dated-beyond-the-cluster.md).

At first any one node's memory counted, also for new databases. So a node that started, stopped or served a token with a clock a year ahead made its cell's cut-offs lie a year ahead, long after
it was put right. Now the dates served are kept apart and always count; a creation goes by wall clocks, and by the time that two nodes have reached since they started.
For a revocation or deletion one node's memory still counts. Ignoring it was tried, and left a revoked token working when all clocks were set back and the other nodes had crashed. A leader that had started
with a slow clock refused every new token, so a node takes up the time of most of its cell, as it starts and after such a refusal.

**Test.** `simulation.TestClocksThatAreSetBackLeaveNoOldTokenWorking`, `TestACreationVoidsEarlierTokensThoughClocksWereSetBack`,
`TestOneNodeWhoseClockWasAheadSpoilsNoNewDatabase`, `TestClocksThatAllStartedAheadSpoilNoNewDatabaseAfterARestart`,
`TestALeaderThatStartedWithASlowClockServesNewTokens`; `database.TestALeaderServesOnlyTokensThatTheNextCutoffWouldEnd`.

**Cost.** If two nodes started with clocks that were ahead, their new databases get a cut-off in the future until they restart.
If one started or stopped with such a clock, or has served a token of such a date, the cell's revoked and deleted databases get [a cut-off in the future](fast-clocks-push-revocations-ahead.md)
until that time has come. Those refuse new tokens from `flotilla token` meanwhile, but take `flotilla db token`'s. A deletion, and a node's start, make a call to each node of the cell. `cluster.json` has two
more fields, which older builds ignore, and is written at most once a second while ever newer tokens arrive. The peer protocol's call for a clock is a new one.

**Found by.** The search for bugs in 31ebb87.
