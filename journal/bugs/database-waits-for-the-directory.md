# A database with a majority is refused while the directory has none

Status: open

**How it showed.** With three of nine nodes down, a restarted node refused 22 of 32 databases that had a majority. It
costs time only.

**Cause.** A node looks a name up in the directory when it first meets it (`route/directory.go`), even if it has a
replica of that database.

**What was tried.** A node asked the cell's nodes what they hold, and served a published database with a majority if more than half of the
cell answered and none had heard of a name being freed without a tombstone. That mended the case above, and was undone because it lost writes.
Four nodes of seven were cut off and named as lost. The other three had a majority of the directory, rescued a database and deleted it. One of the
four restarted, found the database among them, and acknowledged a write to it. Without that lookup it refuses.

No rule can mend that. The four see exactly what they would see if the three had merely died, so whatever serves the one case serves the other. Only
the directory's majority shows that nobody else has had it. [Nodes that were named as lost](lost-nodes-that-still-run.md) do such harm
already with the routes that they have cached, or with a majority of the directory; the lookup added to it.

Fencing has not changed that: [three nodes of a cell cannot be fenced](../../docs/reference/guarantees.md#what-no-rescue-can-know). Routes that are kept on disk would serve the same deleted database.
So [a poll of the cell](../decisions/cold-routes.md) gives a route only if every node answers.

**Decision.** Without proof, a node waits. That still breaks the promise that each database has its own quorum, so the bug stays open.

**Test.** `simulation.TestADatabaseWithAMajorityWaitsForTheDirectory` requires the refusal among five, and that it ends. `TestMostOfACellFindsADatabaseWithoutTheDirectory` is the expected failure.
`TestMostOfACellDoesNotFindADatabaseThatTheRestHasDeleted` and `TestNoDatabaseThatWasDeletedWithoutATombstoneIsFoundInItsCell` show what serving would cost.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
