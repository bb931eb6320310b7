# Text just below the smallest integer can leave an index on an expression behind

Status: fixed

**Found by.** A tester of the operator's tools, with random tables and values.

**How it showed.** The text `'-9223372036854775809'` was put in an `INT` column `a`, and the row was missing from the index on a generated column `a || ''`.
An index on that expression loses it at the first `UPDATE` of another column. `PRAGMA integrity_check` then fails, and the export does not import.

**Cause.** It is SQLite's (`sqlite3VdbeIntegerAffinity`), and came with [the move to 3.55.0](fts5-secure-delete-keeps-rows.md). A numeric column makes such text the real number -2^63, and makes that
real number an integer. A row is converted once or twice as it is written, and again by each `UPDATE`, which takes the column for unchanged.
It needs text that rounds to -2^63 and is not that integer, and an index or a stored column whose expression tells the two forms apart.
An earlier SQLite kept the real number -2^63 as it was, even if it came as a number, so a row that one wrote is at the same risk.
An index on the column itself is not affected.

**Fix.** [Hooks that notice the number, and a repair after its statement](../decisions/sqlite-version.md). The conversion happens inside a statement, and to values that it computes too, so no check of SQL or
of arguments can see it, and we keep no patched copy of SQLite. These came first:

| Tried | Outcome |
|---|---|
| Another release of the module | 1.14.54 to 1.14.58, the latest, all have SQLite 3.55.0 and this fault. 1.14.53 has 3.54.1, whose FTS5 finds deleted rows |
| 3.54.1 with our copy of the FTS5 of 3.55.0 | Built. It has neither fault, but others that plain values reach. `(a, b) IN (SELECT DISTINCT x, y FROM u LIMIT 2 OFFSET 2)` missed a row, with an index on `a`. A `COMMIT` was refused for a deferred foreign key whose parent `INSERT INTO p SELECT * FROM s` had supplied |
| A trigger on each table with such an index, which refuses the real number | Tried with ordinary triggers. With a generated column, even a `BEFORE` trigger sees only the integer, so it must refuse the smallest integer too, which is a sound value. 200,000 inserts took 2.3 to 2.8 times as long, and the trigger stops `DROP COLUMN` |
| A hook, or a look at the pages that a commit writes | Not built. The module has the hook that shows values only under a build tag. And with a generated column, the row that is written has the integer, like a sound one |

**Test.** `sqlite.TestANumberBelowAllIntegersStaysInItsIndex`, `TestTheWatchForThatNumberFollowsTheSchema`, `TestWhatAnotherSQLiteSpoiledIsRepaired`, `TestAnImportOrAnExportRepairsItToo`, and `database.TestADatabaseIsRepairedOnceBeforeItsFirstCall`.
