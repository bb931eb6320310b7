# An import did not notice damage under some indexes

Status: fixed

**How it showed.** A byte was changed in a row of a file with an index on `upper("a")`, or on `json_array(a)`. The file
was imported, although its index no longer had that row. The same went for any index of a table with expressions, if it had a value of
over 32 KiB, or if one of those failed on some row.

**Cause.** Ordinary SQL can leave the very same file. `"a"` is a string until `ALTER TABLE` gives a column that name,
and a JSON function indexes a value that `json()` has just returned otherwise than the stored one. Since
[every export must import](wrong7-own-export-is-refused.md), such indexes were taken as they were. And a check that met an error
or a limit counted as passed.

**Fix.** No check can tell those two files apart, so the import rebuilds the indexes of a table that were not seen to agree with it, and
refuses the file if that fails. A table with large values is checked after the others, without the limit. `ALTER TABLE` rebuilds a
table's indexes whenever a word in them changes its meaning, so they give no wrong answers before the export either.
[What is too slow to check](import-gives-up-on-slow-expressions.md) was mended later.

**Test.** `database.TestNoImportedIndexDisagreesWithItsTable` and `sqlite.TestADefinitionLeavesTheFileSound`.

**Cost.** Under such an index the changed byte is kept, as it is in a column that has none. A database that was mended differs from
its file, so a repeated `flotilla db import` needs `--skip-existing`. An `ALTER TABLE` fails if its new column would break a unique index.
One export that imported no longer does: with a unique index on a JSON function, and two rows that differed only in whether `json()` had
just returned their value. Drop that index in the file. [All such indexes](index-on-json-misses-rows.md) were later refused.

**Found by.** Those who mended or checked the bugs of 31ebb87; which of them was not recorded.
