# An import with `--applied-through` could not be repeated

Status: fixed

**How it showed.** The same command, run again, said that the database differs from its file.

**Cause.** The comparison is of bytes, and the flag adds a record.

**Fix.** If the record is just what the flag says, the schemas and rows are compared instead. A database that later migrations have changed still differs.

**Test.** `cli.TestAnImportWithItsPastCanBeRepeated`.

**Cost.** Such a repeat downloads the database to the temporary directory.

**Found by.** The tester of the operator's tools, as a lead.
