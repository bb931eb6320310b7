# An import took a file whose virtual table was too damaged to open

Status: fixed

**Found by.** A tester of the operator's tools, who imported files with one flipped bit.

**How it showed.** A bit was flipped in the settings of a full-text table, or in the definition of a table that holds an R-tree's data. The import
answered 201, and every use of that table then failed, as did `PRAGMA integrity_check`. In an export with a manifest, the checksum would have caught it.

**Cause.** The check passed over every virtual table that gave an error, since a sound file may need a module or a tokenizer that only its application has.

**Fix.** Only errors that may mean one of those are passed over. So is a check that runs out of memory, which a busy node can do to a sound table, though damage can cause it too.

The check also missed a wrong id in such a table's row of `sqlite_schema`, which it deletes to hide the table. It now looks at `sqlite_schema` first.

**Test.** `sqlite.TestAVirtualTableThatDoesNotOpenIsDamage` and `TestDamageInAVirtualTablesRowOfTheSchemaIsFound`.

**Cost.** An import reads the schema and the list of free pages once more.
