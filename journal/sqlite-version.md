# Which SQLite, and what a change of version does to files

**Problem.** SQLite 3.55.0 [loses rows from indexes](bug-number-below-all-integers-leaves-its-index.md), and we take SQLite
only as an unpatched module. That has three recent versions. Each was compiled by itself, and given the same statements.

| Statement | 3.53.4 (1.14.52) | **3.54.1 (1.14.53)** | 3.55.0 (1.14.54 to 58) |
|---|---|---|---|
| `'-9223372036854775809'` in an `INT` column under an index on an expression | right | right | the row is lost from the index |
| [FTS5 with `secure-delete`](bug-fts5-secure-delete-keeps-rows.md) | finds deleted rows | the same | right |
| `(a, b) IN (SELECT DISTINCT x, y FROM u LIMIT 2 OFFSET 2)`, with an index on `a` | misses rows | the same | right |
| A deferred key whose parent comes by `INSERT INTO p SELECT * FROM s` | `COMMIT` is refused | the same | right |
| `integrity_check` on a partial index with surplus entries | not tried | says "ok" | finds them |
| `log(0.5, 4)`; `round(0.49999999999999994)`; `substr(x'', 1)`; `CAST('Inf' AS REAL)` | NULL; 1; NULL; 0 | the same | -2; 0; `x''`; Inf |
| `datetime('2024-01-01 24:00')` | keeps hour 24 | the next day | the next day |
| `-0.0` in an `INT` column | 0 | 0 | stays a real number |

**The first guess was wrong.** Going back one release looked free, and is not: 3.55.0 has by far the fewest of these faults, and
its source differs from 3.54.1 in some hundreds of functions, so the table is surely not complete. But its one fault happens inside a statement,
to computed values too, where no check of SQL can see it, and it spoils stored data. Watching the rows that are written needs a hook which
only a further build tag brings, and with a generated column cannot tell the bad value from the smallest integer. The next four faults can each be avoided from outside.
So we take 3.54.1, with the two `quirks.go` under `sqlite`:

| Fault | Way around | Cost |
|---|---|---|
| `secure-delete` | The option is taken, and turned off again: after the statement, at an import, and by the repair below. [Deleted words are hidden otherwise](erasure.md) | They stay in the replicas' files until FTS5 merges them away |
| `IN` | The subquery is wrapped in `SELECT * FROM (...)` | A second compilation. A view or trigger keeps the wrapped text, which an import and the repair give it too |
| The deferred key | An unused `WITH` goes before the statement, which turns SQLite's raw copy off | Such a copy goes row by row while foreign keys are on. In a trigger the refusal remains |
| Partial indexes | The import and the repair count their entries themselves | One more scan. A tenant's own `integrity_check` does not |

The functions of the sixth row answer as stock 3.54.1 does. Replacing them would make stock SQLite disagree with our indexes.
**Move on to the first release after 3.55.0 that passes `repair_test.go`,** and delete both `quirks.go`.

## The repair

Two things are now wrong in files of d1d15c9: what 3.55.0 spoiled, and what it computed otherwise. One rule covers both, and any later
change of version: **a file that another SQLite wrote last is checked before its first call** (`schema.Repair`, `database/repair.go`).

| Choice | Why |
|---|---|
| The mark is the version in SQLite's own header | The first write here changes it, so nothing new is stored, and it travels with exports. A table of our own would have meant a write to every database |
| The leader does it when a database is first used, as an ordinary commit | A sweep would wake all 6,000. One that nobody uses gives no wrong answer, and its export is repaired on the way out |
| Only tables whose definitions allow a difference are read | That takes a drifting function, or a numeric column in an expression that does more than compare. `lower(email)` and `WHERE paid = 0` do not count. Other databases cost a look at the header and, until their first write, one at the schema |
| Check first, then `REINDEX` | A sound table costs a read, and one changed header |
| Rows that an `UPDATE` would change are written anew, without triggers | Otherwise the next `UPDATE` of another column converts `-0.0`, or recomputes a `STORED` column, behind the back of its indexes. `REINDEX` alone missed those |

Calls wait while their database is checked: on three nodes that d1d15c9 had filled, a table of 500,000 rows and 100 MB with a spoiled index held up
the first for 1.0 s (one run), and the replicas were identical afterwards. A table whose rows would now break a `UNIQUE` index, or a repair beyond the limits of one call, is left as it was, and
logged as an error with the remedy. An import repairs only files of 3.55.0, so in those it takes damage under such an index for that version's doing.
