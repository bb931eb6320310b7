# A few slow, small messages made a node drop other tenants' results

Status: fixed

**Found by.** The tester of overload. That three databases could take all lent memory was a known issue.

**How it showed.** Twelve unfinished messages of 40 KB counted for 384 MiB, and a neighbour's results of over 16 KiB were dropped.

**Cause.** A body of unknown size reserved 32 MiB once it passed 16 KiB. Bodies and results had one budget, and three shares of it were the whole.

**Fix.** Such a body is [charged as it arrives](../decisions/charging-memory.md). Results have a budget of their own. A database must leave as much of each budget as it holds,
and is one borrower of the node's account for all but its results.

**Test.** `overload.TestABodyIsChargedAsItArrives`, and in `admission` `TestAFewDatabasesCannotUseTheWholeBudget`, `TestThreeDatabasesLeaveRoomForAFourth` and
`TestBodiesLeaveRoomForTheirDatabasesResults`. `TestBodiesThatGrowTogetherAllArrive` shows that they do not wait for each other.

**Cost.** Beside two databases that hold their whole share, a third gets half of its own.
