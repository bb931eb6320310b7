# A database that was imported before the cluster had migrations got them all again

Status: fixed

**How it showed.** With `IF NOT EXISTS` in the first file, a second one multiplied amounts that were in cents already.

**Cause.** Only another tool's table of migrations made the job leave a database alone.

**Fix.** Such an import is noted in the name's row of the directory, and is left alone until `--applied-through`. To refuse every database with tables and no record would also have stopped those that their application made here. A table in the file would have made each import differ from its source.
The note [follows its copies](copy-of-an-import-gets-every-migration.md). [Earlier imports](import-of-the-last-release-gets-every-migration.md) have none.

**Test.** `cli.TestADatabaseThatWasImportedFirstIsLeftAlone`.

**Cost.** One more write to the directory for such an import.

**Found by.** The reader of the project's own list of known bugs.
