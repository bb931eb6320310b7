# Bugs

Every bug that could lose data, give a wrong answer or hang, found after its code first landed.

| Bug | How it was found | Regression test |
|---|---|---|
| Clients that timed out while queued for `BEGIN` were each still given the lock for 5 s, so those behind them timed out too, and a hot database stalled for 15 to 20 s after a failover | The load of `TestKillAndPause` nearly stopped | `TestATransactionThatWaitedLongGetsLessTimeToShowLife` |
| A database created within milliseconds of a node's restart, in a cell with no spare node, got two replicas; the next death left it without a majority | The migration test killed another node just then, in 3 of 6 runs | `TestAMigrationRunsExactlyOnceThroughDeaths` |
| With one node of three away, a new database was founded on two. Losing either disk before the third joined left it without a majority for good | `TestForgetfulNodeDoesNotVote` | The same; creation now needs three nodes |
| On a full disk, a statement that needed a temporary file failed with `SQLITE_IOERR` rather than `NOT_APPLIED`, so clients would not retry it | `TestFullDisk` | `TestNoRoomForTemporaryFilesRefusesTheWholeCall` |
