# One byte that is not UTF-8 stopped migrations, the shell's `.schema`, and `EXPLAIN`

Status: fixed

**Found by.** A tester of [the fix for such text](text-that-is-not-utf8-is-changed.md), which caused it.

**How it showed.** Each failed with `SQLITE_MISMATCH`: a migration whose `SELECT` or `RETURNING` met a name in Latin-1, `.schema` and `.tables` on a file with a
comment or a table's name in Latin-1, and `EXPLAIN SELECT x'ff'`. The advice to use `CAST` was of no use for the last three.

**Cause.** A migration asked for rows that nobody reads. The shell read the schema as text. SQLite lists a program's blobs as text.

**Fix.** A migration asks for no rows. The shell reads the schema as bytes. It and `EXPLAIN` show U+FFFD for what is invalid, as they did.

**Test.** `migrate.TestAMigrationIsNotStoppedByRowsThatNobodyReads`, `cli.TestTheShellShowsASchemaThatIsNotUTF8` and `database.TestAStatementWithABlobCanBeExplained`.

**Cost.** None.
