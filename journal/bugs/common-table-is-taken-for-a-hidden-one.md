# Beside `USING`, a common table expression was refused for its name

Status: fixed

**How it showed.** `WITH f_data AS (...)` and a join with `USING` got `SQLITE_AUTH` if `f` was a full-text table.

**Cause.** The guard goes by names, since SQLite does not tell it which table such a join reads.

**What was undone.** To follow the scope of each `WITH`. Its tester then read deleted rows: SQLite leaves the `LIMIT` of some compound queries outside their `WITH`.

**Fix.** No scope is guessed. Before it refuses, the guard has SQLite compile the statement with a random name in each place of the hidden one. No table has that, so it compiles only if each use means a common table.

**Test.** `sqlite.TestACommonTableExpressionMayHaveAHiddenTablesName`, which has that leak too.

**Cost.** Such a statement is compiled twice. A view or a trigger is still refused, since SQLite does not look for their tables as they are made.

**Found by.** The fixer of such joins.
