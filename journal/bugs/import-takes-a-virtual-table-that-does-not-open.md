# An import took a file whose virtual table was too damaged to open

Status: fixed

**Found by.** A tester of the operator's tools, who imported files with one flipped bit.

**How it showed.** A bit was flipped in the settings of a full-text table, or in the definition of a table that holds an R-tree's data. The import
answered 201, and every use of that table then failed, as did `PRAGMA integrity_check`. In an export with a manifest, the checksum would have caught it.

**Cause.** The check passed over every virtual table that gave an error, since a sound file may need a module or a tokenizer that only its application has.

**Fix.** The import tries to create such a table in an empty database. It is passed over only if that fails for want of one of those, or
[for its name](renamed-full-text-table-does-not-open.md).

A tester of this fix found two more kinds of damage that passed: in the definition of a table that holds an FTS4 table's data, which SQLite reports as a
complaint and not an error, and in a length within an FTS5 index, which makes the check run out of memory. A sound index can do that too. The two are told apart
by how much the check asked for in one piece. [Some damage still passes](import-misses-damage-in-some-full-text-tables.md).

The check also missed a wrong id in such a table's row of `sqlite_schema`, which it deletes to hide the table. It now looks at `sqlite_schema` first.

**Test.** `sqlite.TestAVirtualTableThatDoesNotOpenIsDamage`, `TestOnlyASoundFullTextIndexMayBeTooLargeToCheck` and `TestDamageInAVirtualTablesRowOfTheSchemaIsFound`.

**Cost.** An import reads the schema and the list of free pages once more.
