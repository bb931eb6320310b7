# The cluster's own export could not be imported

Status: fixed

**How it showed.** In three ways: with a `CHECK` that does not compile, after `ALTER COLUMN a TO a ""`, and with an
index on `json_array(a)`. Trying further found two more: `ADD COLUMN ... NOT NULL DEFAULT (-NULL)`, which SQLite takes,
and an index whose "string" became the first column.

**Cause.** `CREATE TABLE` does not compile a `CHECK`, but the import did. Flotilla's own rules for affinity took the
empty name for no type, where SQLite makes it numeric, so values were not converted. And SQLite indexes a value that
`json()` has just returned as JSON, but reads it back as text, so the index disagrees with its table.

**Fix.** The import compiles no `CHECK`. SQLite is asked for the affinity. An index that calls a function which SQLite
marks as seeing such subtypes is checked for its structure and length only. So is one with any quoted column, and a NULL
is excused under a default that has that word.

**Test.** `database.TestWhateverSQLMadeCanBeImported`, and `sqlite.FuzzAlterColumn`, which checks every database that it
makes as an import would.

**Cost.** A foreign file whose `CHECK` needs an unknown collation or function can now be imported, and fails when that
table is written. A wrong entry in an index on a JSON function is not noticed, nor in one on an expression with a quoted
column that stands after the table's primary key, or in a table that has none. [That was mended later](import-misses-damage-in-some-indexes.md).

**Four more ways.** An index on a lone `"z"`, which is a string until a column gets that name; the index then also gave
wrong answers. Rows with `DEFAULT (-NULL)`, copied by `INSERT ... SELECT *` to a `NOT NULL` column, which SQLite does not
check. A `UNIQUE` index on a table that holds a full-text index, whose `REPLACE` then deleted other rows. No import can
tell these from damage, so `ALTER TABLE` now rebuilds the first, and the other two are refused when they are defined. A
database that already has one [still does not import](old-databases-that-do-not-import.md). And the import took `libſql_flotilla_keys` for a reserved name.
The tests are `sqlite.TestADefinitionLeavesTheFileSound` and the first above. Every `ALTER TABLE` now runs in a savepoint,
and reads its table's columns and indexes first.

**Found by.** The search for bugs in 31ebb87.
