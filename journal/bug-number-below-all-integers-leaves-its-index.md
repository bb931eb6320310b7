# Text just below the smallest integer can leave an index on an expression behind

Status: open

**Found by.** A tester of the operator's tools, with random tables and values.

**How it showed.** The text `'-9223372036854775809'` was put in an `INT` column `a`, and the row was missing from the index on a generated column `a || ''`.
An index on that expression loses it at the first `UPDATE` of another column. `PRAGMA integrity_check` then fails, and the export does not import.

**Cause.** It is SQLite's (`sqlite3VdbeIntegerAffinity`), and 3.40 does not have it. A numeric column makes such text the real number -2^63, and makes that
real number an integer. A row is converted once or twice as it is written, and again by each `UPDATE`, which takes the column for unchanged.
It needs text that rounds to -2^63 and is not that integer, and an index or a stored column whose expression tells the two forms apart.
An index on the column itself is not affected.

**What was mended.** [The check of stored columns](bug-imported-stored-column-drifts.md) refused any export in which such text had gone into one, even with no index.
It now believes a table that holds -2^63, if this version wrote the file last (`sqlite.TestAStoredColumnThatWasConvertedTwiceIsTaken`). That costs
one more scan of each table that has a stored column.

**What remains.** The conversion happens inside a statement, and to values that it computes too, so no check of SQL or of arguments can see it. To refuse the
definitions would refuse most indexes on expressions. The fix is one line in SQLite, whose source [comes from another module](sqlite-binding.md): it needs a
release that has it, or a patched copy of all of SQLite in this repository. Neither has been tried. `REINDEX` mends the index.

**Test.** `sqlite.TestAnIndexHasTheRowOfANumberBelowAllIntegers`, which also tries that remedy.
