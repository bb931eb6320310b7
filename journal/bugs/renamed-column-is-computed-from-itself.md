# RENAME COLUMN made a column that was computed from itself

Status: fixed

**Found by.** A tester of the operator's tools, with random sequences of `ALTER TABLE`.

**How it showed.** A virtual column `g AS (iif(a, true, false))` was renamed to `"true"`. `VACUUM` and `PRAGMA integrity_check` then failed.

**Cause.** It is SQLite's: `true` means a column once one has that name. [The check for such loops](added-column-breaks-vacuum.md) ran only when a table
had gained a column.

**Fix.** It runs after every `ALTER TABLE` that leaves the table its name.

**Test.** `sqlite.TestAlterTableLeavesATableThatCanBeVacuumed`.

**Cost.** Those statements open an empty database in memory too.
