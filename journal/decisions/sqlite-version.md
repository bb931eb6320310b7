# Which SQLite, and what a change of version does to files

**Problem.** We take SQLite only as an unpatched module, and each of its recent versions has faults. 3.55.0, the newest,
[loses rows from indexes](../bugs/number-below-all-integers-leaves-its-index.md) over one number. So e15158e went back to 3.54.1, with ways around
the five faults that it knew of. **That was the wrong choice.** We then read the differences between the two sources, in the compiler, the virtual machine,
the functions and JSON, wrote 17 short scripts for what looked like fixes, and gave them to both versions, each compiled by itself. Twelve showed a fault of 3.54.1.

| Statement | 3.54.1 (1.14.53) | **3.55.0 (1.14.54 to 58)** |
|---|---|---|
| In a transaction, a write of several rows to a `STRICT` table fails on a type | **the earlier rows stay** | right |
| In a transaction, `INSERT OR REPLACE` fails in an index's expression | **the old row is gone** | right |
| `new.g` of a generated column, in a `BEFORE UPDATE` trigger | NULL | right |
| `EXISTS (SELECT DISTINCT ... OFFSET 1)`; `HAVING typeof(a) = ...`; `excluded.a` in an upsert; `rowid` given to an R-tree | wrong results | right |
| A cascade between columns of different affinity; `UNION` with `GROUP BY` and `ORDER BY ... COLLATE` | refused | right |
| `round(0.49999999999999994)`; `substr(x'', 1)`; `log(0.5, 4)` † | 1; NULL; NULL | 0; `x''`; -2 |
| [FTS5 with `secure-delete`](../bugs/fts5-secure-delete-keeps-rows.md) † | finds deleted rows | right |
| `(a, b) IN (SELECT DISTINCT x, y FROM u LIMIT 2 OFFSET 2)`, with an index on `a` † | misses rows | right |
| A deferred key whose parent comes by `INSERT INTO p SELECT * FROM s` † | `COMMIT` is refused | right |
| `integrity_check` on a partial index with surplus entries † | says "ok" | finds them |
| `'-9223372036854775809'` in an `INT` column under an index on an expression | right | **the row is lost from the index** |
| `CAST('Inf' AS REAL)`; `-0.0` in an `INT` column | 0; 0 | Inf; stays a real number, which a `STRICT` table refuses by name |

† These had ways around them: rewritten statements, a function of ours, an option kept off. The sources differ in dozens more places of that kind, mostly in the
planner, where nothing outside can help. The last row is a deliberate change, and is how d1d15c9 answered. So we take 3.55.0, and close its one fault ourselves.
`sqlite/version_test.go` keeps most of the table as tests for the next move. What 3.54.1 has half done or deleted looks like any other data, and cannot be repaired.

## The number below all integers

The conversion happens inside a statement, to computed values too, so only the rows that are written show it.

| Way to see them | Why not |
|---|---|
| The pages of a commit | Too late for the rest of the transaction, and the integer's eight bytes are common in free space |
| A trigger that refuses the number | With a generated column it sees only the smallest integer, which is a sound value |
| A temporary trigger that only raises an alarm | It was in 4e004ad, **and gave wrong answers**. Any trigger has SQLite gather a statement's rows before it writes the first. Three rows of `last_insert_rowid()` were stored as 0, 0, 0, and an `UPDATE` went in another order |
| Reading the written rows after the statement | It misses a number that the same statement overwrites, whose entry stays in a partial index |
| The hook before each update alone | It needs a further build tag, and a build with two must serve |
| The hook after each update alone | It has no values, and passes over tables `WITHOUT ROWID` |
| **Both hooks** | Chosen. Neither changes a statement's program |

A connection looks at a table's definition when it first writes to it. It is watched only if an index or a stored column does more than compare a numeric column (`sqlite/smallest.go`).
The hook after each update reads the row back by its rowid. SQLite's documents forbid a statement there, but its source calls the hook when the row is complete, as it would a trigger.
For a table `WITHOUT ROWID`, the hook before each update shows the values. A statement that has written the number is
followed by the repair below, of that table, in the same call. The number then is the smallest integer, which equals it. If the repair fails, as on a `UNIQUE` index, so does the call.

**What it costs.** Each statement that writes -2^63 to such a column reads its whole table. 10,000 inserts in one statement took 27 ms by rowid and 20 by values, against 13 unwatched (one run, on a busy machine).
Where no hook can see the rows, every statement that writes such a table reads all of it: for a table `WITHOUT ROWID` in a build that lacks `make build`'s tag `sqlite_preupdate_hook`, and for one whose columns hide all three names of the rowid.
The repair comes too late for the statement's own triggers. In stock 3.55.0, one that updates its row loses it from the index, and a second change of that row fails with
`SQLITE_CORRUPT`; 3.40 keeps the real number, and is right. So a statement whose triggers read or change the table is undone, with `SQLITE_MISMATCH` and the cause, if it needed the repair or
met that error. The smallest integer itself needs none, and is stored as ever.
**Move on to the first release that passes `smallest_test.go` without the watch,** and delete the files named `smallest`. The module has none after 1.14.58 yet.

## The repair

Two things can be wrong in a file: what 3.55.0 without that watch spoiled, and what another version computed otherwise. One rule covers both, and any later
change of version: **a file that another SQLite wrote last is checked before its first call** (`schema.Repair`, `database/repair.go`).

| Choice | Why |
|---|---|
| The mark is the version in SQLite's own header, where we write 3.55.900 | The first write here sets it, and the first of any other SQLite ends it, even of stock 3.55.0 or of d1d15c9 after going back. SQLite never reads it. A table of our own would have meant a write to every database |
| The leader does it when a database is first used, as an ordinary commit | A sweep would wake all 6,000. One that nobody uses gives no wrong answer, and its export is repaired on the way out |
| Only tables whose definitions allow a difference are read | That takes arithmetic, a function that is not known to be steady, JSON, a test for truth of anything but a comparison, or a numeric column in an expression that does more than compare. A list of the drifting functions came first, and missed two. The next rule missed `WHERE flag`, which reads the text `'Inf'` as a number. `lower(email)` and `WHERE paid = 0` do not count. Other databases cost a look at the header and, until their first write, one at the schema |
| Check first, then `REINDEX` | A sound table costs a read, and one changed header |
| On a full disk that header is left out | To insist on it kept a sound database from being read, and checked it again without end. One that needs repair waits for room, and says so |
| Rows that an `UPDATE` would change are written anew, without triggers | Otherwise the next `UPDATE` of another column converts -2^63, or recomputes a `STORED` column, behind the back of its indexes. `REINDEX` alone missed those |
| But a calculated `STORED` value that no index or key reads stays | At first all were computed anew, which changed data unasked. Now one changes only with its row, as in stock SQLite. Its export imports, and `CREATE INDEX` is refused while it would hold such a value. Under an index that exists it must change, or its row would be lost from that |

Calls wait while their database is checked: on three nodes that d1d15c9 had filled, a table of 500,000 rows and 100 MB with a spoiled index held up
the first for 1.0 s (one run), and the replicas were identical afterwards. A table whose rows would now break a `UNIQUE` index, or a repair beyond the limits of one call, is left as it was, and
logged as an error with the remedy.
An import repairs only files of 3.55.0 and 3.54.1, so in those it takes damage under such an index for that version's doing.

## Details that the manual leaves out

These hold for 0.2.0.

### JSON

- An index on `jsonb_extract()` is taken, unless it edits the text or would hold another SQLite's `STORED` JSONB. An older one that edits the text blocks writes that would add to it until you drop it.
