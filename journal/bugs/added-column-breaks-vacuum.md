# ADD COLUMN took a definition that VACUUM could not make again

Status: fixed

**How it showed.** With `ignore_check_constraints`, `ADD COLUMN d CHECK (nosuch(d))` succeeded, and `VACUUM` and `PRAGMA integrity_check` then failed.
`ADD COLUMN d AS (nosuch(a))` and `d AS (d)` did the same to `VACUUM` with no setting.

**Found by.** Testers of the fixes to SQL.

**Cause.** It is SQLite's. `ADD COLUMN` only reloads the schema, which passes over unknown functions and loops. `VACUUM` runs `CREATE TABLE`, which does not.

**Fix.** The new definition is run in an empty database, and the statement fails if that does. A table that could not be made before either, as an
imported one that calls its application's functions, can still be altered.

**Test.** `sqlite.TestAlterTableLeavesATableThatCanBeVacuumed`.

**Cost.** `ADD COLUMN` opens an empty database in memory. A table that has such a column already keeps it until it is dropped.
