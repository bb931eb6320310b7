# An import did not check an index whose name the schema spells in two cases

Status: fixed

**Found by.** A tester of the fix for [indexes beside STORED JSONB](create-index-computes-all-stored-jsonb.md).

**How it showed.** A file had an index on `STORED` JSONB of another form, and `sqlite_schema` had been edited to name it `QQQ`, where its SQL said `qqq`. SQLite accepts that.
The file was imported, and after an `UPDATE` of another column the row was missing from the index.

**Cause.** The import looked the index's SQL up by its exact name, found none, and so saw no column that it reads.

**Fix.** It compares the names as SQLite does (`sortIndexes`).

**Test.** `sqlite.TestAnImportsIndexIsCheckedInWhicheverCaseItIsNamed`.

**Cost.** None.
