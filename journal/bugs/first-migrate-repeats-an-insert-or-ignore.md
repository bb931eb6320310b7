# A first `migrate` doubled a row that the application had inserted

Status: fixed

**Found by.** The tester of upkeep.

**How it showed.** The first file had an `INSERT OR IGNORE` whose row named no unique column. The application had run it, and `flotilla migrate` added the opening balance again.

**Cause.** The words `OR IGNORE`, `DO NOTHING` and `WHERE NOT EXISTS` passed for proof that a second run does nothing. A rebuild was judged by reading its `SELECT`.

**Fix.** [The file runs, and the rows are compared](../decisions/migrations-by-effect.md#tables-that-an-application-made) before it commits. Both guesses are deleted.

**Test.** `migrate.TestWithoutAStatedPastNoFileChangesRowsUntilOneProvesToBeNew`.

**Cost.** Such a first file, if it changes the rows of existing tables, needs `--applied-through`, also where the application has not run it. Without the flag, two reads of every table.
