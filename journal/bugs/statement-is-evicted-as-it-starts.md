# A statement was freed as it started, and could end the node

Status: fixed

**How it showed.** A test that sends random batches died in SQLite in about one run of ten, and in others a sound `DELETE` got `unrecognized token`.

**Cause.** A connection keeps 64 compiled statements, and a further one evicts one at random. When a client has missed a `PRAGMA foreign_keys = OFF`, a statement
is first tried and undone. Outside a transaction that compiles a `ROLLBACK`, which could evict and free the very statement that was about to run.

**Fix.** A statement that leaves the cache while it is in use is freed by its release.

**Test.** `sqlite.TestAStatementInUseOutlastsItsPlaceInTheCache`.

**Found by.** `database.TestASeriesGivesWhatSingleStatementsGive`, on the side that compiles every statement anew.
