# Beside `USING`, a common table expression was refused for its name

Status: fixed

**How it showed.** `WITH f_data AS (...)` and a join with `USING` got `SQLITE_AUTH` if `f` was a full-text table.

**Cause.** The guard went by names alone.

**Fix.** It follows the scope of each `WITH`. A name with its schema is always the table.

**Test.** `sqlite.TestACommonTableExpressionMayHaveAHiddenTablesName`.

**Found by.** The fixer of such joins.
