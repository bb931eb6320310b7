# An index on a STORED column that another SQLite computed lost rows

Status: fixed

**How it showed.** SQLite 3.40 made a table with an index on `g AS (round(a, 2)) STORED`, and stored 2.68 for 2.675. The file was imported, and another column
of that row was updated. `g` was then 2.67 and the row was missing from the index; deleting it failed with `SQLITE_CORRUPT`, and the export did not import.
So it went with `printf('%.2f', a)`, and with `CAST(a AS TEXT)` of 0.1 + 0.2.

**Found by.** A tester of the fix for indexes on JSON.

**Cause.** It is SQLite's, and [the same as for JSON](index-on-a-stored-column-falls-behind.md): an `UPDATE` computes the column anew and leaves its indexes
and foreign keys. The file is sound when it is imported, so the import had nothing to rebuild.

**Fix.** The import compares every stored value with what this SQLite computes, and refuses the file if one differs, whether it has an index or not
(`sqlite/stored.go`). So no later index or key can meet such a value. The error names the table, the column and both values, and says to rebuild the table
with an ordinary column or a virtual one, which any version can do. To compute the values anew would have changed amounts unasked.

This version's own SQL can leave a difference only in a column that sees whether a value came from `json()`, or [is computed from JSONB](jsonb-has-more-than-one-form.md). So that its exports import, such a column is not
compared if the header says that this version wrote the file last. It could have no index, and now can have no foreign key either: an `UPDATE` of another
column made its row an orphan. A table that has no room for a copy of each stored column, within SQLite's 2,000, is believed on the same terms.
Files of SQLite 3.55.0 are [repaired first](../decisions/sqlite-version.md). That leaves the calculated values which no index reads, so those are believed on the same terms.

**Test.** `sqlite.TestAStoredColumnThatWasComputedOtherwiseIsRefused`, `TestWhateverThisVersionStoredIsTaken`, `TestNoForeignKeySeesThatAColumnCameFromJSON`,
and `database.TestAStoredAmountThatWouldChangeIsNotImported`, which tries both remedies.

**Cost.** A sound file is refused until its owner has chosen. An import reads a table once more for each stored column, and refuses one that is too slow for
`--import-check-time`. A foreign key on a column that hands another to `json_array()` is refused, in a file too. Without an index or a key, an `UPDATE` still
changes such a column, as in stock SQLite. A build that links another SQLite must not take over a cluster's files unchecked.
