# An import refused, or kept, index entries that another SQLite had computed otherwise

Status: fixed

**How it showed.** A sound file from SQLite 3.40 with an index on `round(amount, 2)` was refused as damaged. So were exports of 31ebb87 with an
index on `log()` to a base below 1, on a date such as 31 February, or on `CAST('Inf' AS REAL)`. An entry that was off only in its last digits
was imported as it was, and a search through that index missed its row.

**Found by.** A tester of the move to SQLite 3.55.0.

**Cause.** Versions of SQLite round, print and parse numbers and dates differently, and the import took every difference for damage. For one
in the last digits SQLite has a milder complaint, which the import passed over.

**Fix.** If the header says that another version wrote the file last, an index that uses such a function and disagrees with its table is
rebuilt. So is any index whose entries are imprecise. The `log()` of a build without tags now follows 3.55.0 too.

**Test.** `database.TestAnIndexThatAnotherSQLiteComputedOtherwiseIsRebuilt`.

**Cost.** In such a file, a changed byte under such an index is kept. The functions are a list (`sqlite/verify.go`). An index that differs for
another reason, as one on `substr()` of an empty blob does, is still refused: drop it in the file, and create it again after the import.
