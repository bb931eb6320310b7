# Beside an FTS4 index, a posting's lines were stored under entry 0

Status: fixed

**How it showed.** After a write to an FTS4 table, an `INSERT` of two rows in the same transaction got 0 from `last_insert_rowid()`.

**Cause.** It is SQLite's: FTS3 and FTS4 flush at each savepoint by a hidden `INSERT`, and do not put the rowid back.

**Fix.** The binding traces that `INSERT` and restores the rowid, as it [once did](../decisions/counters.md).

**Test.** `sqlite.TestAFullTextTableLeavesTheLastRowID`.

**Cost.** The comparisons with stock SQLite correct their reference in this one point.

**Found by.** The reader of the project's own list of known bugs.
