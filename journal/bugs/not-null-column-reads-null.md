# A virtual column that was NOT NULL read as NULL

Status: fixed

**How it showed.** With `g AS (json_object('k', a) ->> '$.k.x') NOT NULL`, a row was inserted as `json('{"x":1}')`. It then had NULL in `g`, and failed
`PRAGMA integrity_check`. So did the rows under `g AS ("z") NOT NULL` once a column `z` was added. And
[the check of indexes](index-on-json-misses-rows.md) let `json_array(ALL (a))`, `DISTINCT (a)` and `t.'a'` through, so that such an index missed
rows and its export did not import. It refused a `JSON UNIQUE` column, or an index on `json(a)`, beside such a virtual column that was named `json`.

**Found by.** Testers of the fix for indexes on JSON.

**Cause.** SQLite checks `NOT NULL` as a row is written, when a value still has its subtype, and not when a word changes its meaning. The check
of indexes did not know those three spellings, and took a type or a function for a column of its name.

**Fix.** A virtual column that is `NOT NULL` is held to the same rule as an index, unless it is one call of `json_object` or the like, which is never
NULL. An `ALTER TABLE` that changes a word's meaning fails if it makes such a column NULL.

**Test.** `sqlite.TestNoColumnIsNotNullOnlyWhileItsRowIsWritten`, `TestAlterTableLeavesATableThatCanBeVacuumed` and `TestNoIndexSeesThatAColumnCameFromJSON`.

**Cost.** Such a column is refused even if it never gets JSON, and a file that has one imports only after `ALTER COLUMN ... DROP NOT NULL`.
