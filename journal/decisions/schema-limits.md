# No statement may leave a database that cannot be opened

A call that commits a change of schema is kept only if a new connection can load that schema.
That connection gets half the memory, stack and time that the poorest real one has.
Otherwise the whole call is undone, with `SQLITE_TOOBIG`.

**Problem.** A view of 22 KB could be nested just shallow enough to create, and too deep to load, since loading
begins a few frames further down the stack. SQLite loads the schema before any statement, so not even `DROP VIEW`
ran. Searching by bisection for the largest accepted schema of seven kinds found five more that a reader, which has
a quarter of the writer's memory, could not load: many views, checks, indexes or generated columns, and a large row
in `sqlite_stat1`, which tenants may write and which is loaded with the schema.

| Option | Outcome |
|---|---|
| Less stack while compiling a `CREATE` | Mends the one case |
| Limits on the number and length of definitions | Text says little about memory, and nothing about statistics |
| More stack and memory while loading | Moves the edge, and a schema grows over many calls |
| Load it after each statement | A script of n tables would take n² |
| **Load it once, after the call that commits it** | Chosen. It tests the thing itself, whatever the statement was |

The price is one more load for such a call, and that the error comes at the commit. `DROP` is never checked, so a
schema can always shrink. An import allows half as much again, so that what was just accepted can come back.

## Other ways past a limit

- The progress handler kept silent once a statement had written, so as not to call a commit interrupted. But
  `SELECT ... FROM pragma_optimize` commits on its way and goes on. It now keeps silent only once the statement has halted.
- Column names were not counted towards a response.
- 64 cached statements on a large view could use up the connection's memory. One over 512 KiB is no longer kept.

Still open: SQLite looks at the clock between rows, and not inside a function or an expression.

## Two suspicions, both true

**A transaction could end unnoticed.** Running out of memory rolls it back, and a virtual table may swallow that
error. Eight statements on small tables, each run at every 256 bytes of free memory, showed nothing, and I nearly
called it settled. About forty, on tables of 2,000 rows, showed two: FTS3's integrity check and its `merge`. Both succeeded with
the transaction gone. A rollback hook now fails any statement but `ROLLBACK` during which one happens, and refuses its commit.

**A rolled-back FTS5 `rank` stayed in force**, in both versions of FTS5 that we link. A connection on which a virtual
table has written its `_config` now reloads its schema when the transaction is over.
