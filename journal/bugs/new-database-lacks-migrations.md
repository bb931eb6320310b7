# A new database had no schema while the root's cell was down

Status: fixed

**How it showed.** With the cell that holds `_root` down, a database was created in another cell, and still had no
schema 30 s later. The guide to migrations promises them before the 201, or else a few seconds later.

**Cause.** The migrations were read from the root at each creation, and the creation succeeded though that failed.

**Fix.** Refusing the creation would break the promise that a cell stands alone, and a cached list would run a migration after its
withdrawal. So in a cluster of more than five nodes each shard of the directory keeps a copy of the released migrations and of the holds
(`migrate/copies.go`). A creation and a cell's sweep go by it when the root does not answer. A withdrawal or a correction is answered only
once every shard has it, and a hold once its name's shard has. The coordinator passes releases on within a second, and no status is
reported before they have arrived. A copy has the root's version, and is void after a rescue until it is made again.

If the root's cell fails within that second of a release, of a split or of a rescue, some shards lack it until the root is back.
No client has then been told of the release.

**Test.** `simulation.TestANewDatabaseIsMigratedWhileTheRootsCellIsDown`, `TestWithdrawalsAndHoldsCountWhileTheRootsCellIsDown`,
`TestShardsThatAreNewOrRescuedGetTheMigrations`.

**Cost.** A table in the root, and two in each shard, which holds the SQL of all released migrations. While any shard is down, a withdrawal
ends as unknown, though it holds wherever the root is reached. A creation still waits 5 s or more for a root that is down.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
