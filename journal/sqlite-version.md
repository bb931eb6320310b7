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
So we take 3.54.1, with the files named `quirks` under `sqlite`:

| Fault | Way around | Cost |
|---|---|---|
| `secure-delete` | The option is taken, and turned off again: after the statement, at an import, and by the repair below. [Deleted words are hidden otherwise](erasure.md) | They stay in the replicas' files until FTS5 merges them away |
| `IN` | The subquery is wrapped in `SELECT * FROM (...)` | A second compilation. A view or trigger keeps the wrapped text, which an import and the repair give it too |
| The deferred key | An unused `WITH` goes before the statement, which turns SQLite's raw copy off | Such a copy goes row by row while foreign keys are on. In a trigger the refusal remains |
| `log(B, X)` | A function of ours gives the right answer, as 3.55.0 did | Stock SQLite before 3.55.0 disagrees with an exported index on a base below one |
| Partial indexes | The import and the repair count their entries themselves | One more scan. A tenant's own `integrity_check` does not |

7,505 results of both builds were compared: 107 expressions over 70 values, and 15 more over 100,000 amounts. They differed only for `log(B, X)`, `json_error_position()`, the text `'Inf'`
as a number, and the sixth row's `round` and `substr`. Only `log` was wrong for ordinary values, and then for every row: an upgrade turned such a `STORED` column into NULL, or with `NOT NULL`
left a table that took no insert and an export that did not import. The others answer as stock 3.54.1 does.
**Move on to the first release after 3.55.0 that passes `repair_test.go`,** and delete those files.

## The repair

Two things are now wrong in files of d1d15c9: what 3.55.0 spoiled, and what it computed otherwise. One rule covers both, and any later
change of version: **a file that another SQLite wrote last is checked before its first call** (`schema.Repair`, `database/repair.go`).

| Choice | Why |
|---|---|
| The mark is the version in SQLite's own header | The first write here changes it, so nothing new is stored, and it travels with exports. A table of our own would have meant a write to every database |
| The leader does it when a database is first used, as an ordinary commit | A sweep would wake all 6,000. One that nobody uses gives no wrong answer, and its export is repaired on the way out |
| Only tables whose definitions allow a difference are read | That takes arithmetic, a function that is not known to be steady, or a numeric column in an expression that does more than compare. A list of the drifting functions came first, and missed two. `lower(email)` and `WHERE paid = 0` do not count. Other databases cost a look at the header and, until their first write, one at the schema |
| Check first, then `REINDEX` | A sound table costs a read, and one changed header |
| On a full disk that header is left out | To insist on it kept a sound database from being read, and checked it again without end. One that needs repair waits for room, and says so |
| Rows that an `UPDATE` would change are written anew, without triggers | Otherwise the next `UPDATE` of another column converts `-0.0`, or recomputes a `STORED` column, behind the back of its indexes. `REINDEX` alone missed those |
| But a calculated `STORED` value that no index or key reads stays | At first all were computed anew, which changed data unasked. Now one changes only with its row, as in stock SQLite. Its export imports, and `CREATE INDEX` is refused while it would hold such a value. Under an index that exists it must change, or its row would be lost from that |

Calls wait while their database is checked: on three nodes that d1d15c9 had filled, a table of 500,000 rows and 100 MB with a spoiled index held up
the first for 1.0 s (one run), and the replicas were identical afterwards. A table whose rows would now break a `UNIQUE` index, or a repair beyond the limits of one call, is left as it was, and
logged as an error with the remedy. A partial index whose condition is a bare column, `WHERE flag`, is not checked, though the text `'Inf'` there was true and is now false. Its export names `REINDEX` at an import.
An import repairs only files of 3.55.0, so in those it takes damage under such an index for that version's doing.
