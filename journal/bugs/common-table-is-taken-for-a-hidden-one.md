# Beside `USING`, a common table expression is refused for its name

Status: open

**How it showed.** `WITH f_data AS (...)` and a join with `USING` get `SQLITE_AUTH` if `f` is a full-text table.

**Cause.** The guard goes by names, since SQLite does not tell it which table such a join reads.

**What was tried.** To follow the scope of each `WITH`. Its tester then read deleted rows: SQLite leaves the `LIMIT` of some compound queries outside their `WITH`. So that was undone, since any wrong guess at a scope is a leak.

**Test.** `sqlite.TestACommonTableExpressionMayHaveAHiddenTablesName`.

**Found by.** The fixer of such joins.
