# No index could be made on a large table with many STORED columns from JSONB

Status: fixed

**Found by.** A tester of the fix for [an index on an extracted object](index-on-an-extracted-object.md).

**How it showed.** A table of 200 MB had 60 `STORED` columns, each a `jsonb_extract()` of a text of 4 KB. `CREATE INDEX` on an ordinary column held the
write lock for 30 s, and then got `SQLITE_INTERRUPT`. Before that fix it took 0.1 s. An import took 35 s, where it had taken 0.8 s.

**Cause.** Both compared all the table's `STORED` JSONB with what it would be now, and each column parses its text anew.

**Fix.** They compare only the columns that an index or a `UNIQUE` reads, directly or through generated columns (`storedForms`). No other can leave it behind.

**Test.** `sqlite.TestOnlyTheStoredJSONBThatAnIndexReadsIsComputed`, and for what must still be refused `TestNoKeyOfAnImportHoldsStoredJSONBOfAnotherForm`.

**Cost.** None.
