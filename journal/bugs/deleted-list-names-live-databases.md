# While a cell was down, the list of deleted databases named live ones

Status: fixed

**Found by.** The tester of cells.

**How it showed.** It answered 200.

**Cause.** A row that had not been read passed for a free name. A recovery's holds were read in the same way.

**Fix.** Both are refused unless every name has its row.

**Test.** `TestTheListOfDeletedDatabasesNeedsTheDirectory` in `test/backup`.

**Cost.** None.
