# Getting SQLite into the binary

**Problem.** The binary needs a recent SQLite with FTS5, and we would rather not commit other people's code. `github.com/mattn/go-sqlite3` compiles the amalgamation, but has
FTS5 and the mathematical functions only under build tags. A cgo package cannot set another's flags,
nor name a file in the module cache.

| Option | Outcome |
|---|---|
| A module with FTS5 by default (tailscale/sqlite, go-llsqlite/crawshaw, eatonphil/gosqlite, rqlite's fork) | None could be had where this was built, so none was tried |
| A SQLite in pure Go | Not tried again: earlier experiments had them a fifth to two fifths slower |
| The system's library (Debian 12: 3.40.1) | Used first, and for the `baseline` tag. Dropped, see below |
| mattn's 3.54 always; under a plain build, FTS5 from Debian's static library | Used next. Dropped: [one statement crashed it](../bugs/crash4-plain-build-mixes-two-sqlites.md) |
| mattn's SQLite always; under a plain build, a generated copy of its own FTS5 | Used up to d1d15c9. Dropped: 22,000 copied lines, our own mathematical functions, and the process tests ran that build while we shipped the other |
| **mattn's SQLite with build tags, and no stand-ins** | Chosen |

The system's library seemed the plain answer. Then three of nine hand-written attacks ended the
process, each with one read-only statement: 30,000 chained CTEs, a JSON path a million deep, and an
FTS5 query of 300,000 `NOT`s. 3.54 refused all three. 3.40 also lacks `jsonb()` and `concat()`.
Speed did not decide it: 60.4 to 60.6 µs a posting against 55.2 to 58.0 in one run side by side, and
no clear difference in two others.

The Makefile has the tags, once. The Dockerfile and the process tests call `make build`. `api.h`
declares what the binding calls, and a test has the C compiler compare each constant, function and
field with the module's header.

**What it costs.** A plain `go build` lacks FTS5, the mathematical functions and `dbstat`. Such a
node would fail the statements of databases that use them, and only while it led those, so `serve`
refuses to start. `dev` runs, and says what is missing. A plain `go test` skips the tests of those parts.

## Stack overflow

Since others may be unknown, the defence is general
(`stack.c`): the allocator refuses when the stack is more than 1 MiB deep, and threads get 256 MiB
of address space for what recurses without allocating. With it 3.40 failed all three with
`SQLITE_NOMEM`, up to 9 million `NOT`s. It rests on each level costing more heap than stack. That
held for these cases; it is not a proof.

## Traps in the sandbox

- The progress handler runs once more *after* a statement has committed, and would report a commit
  as interrupted. It says nothing once the statement has written to the file and halted.
- Resetting `INSERT ... RETURNING` early commits it, so an oversized result interrupts it instead.
- Flag PRAGMAs act when compiled, even by `describe` or `EXPLAIN`, and expire other statements only
  when run. The authorizer now has SQLite ignore them, and running one compiles it again in earnest.
  The flags are read back or reset when a stream leaves the connection.
- `changes()` and `total_changes()` have no setter: see [counters.md](counters.md).
- A statement is checked against the schema only if it opens the file, which `EXPLAIN` does not. So
  `CREATE`, `DROP` and `ALTER` empty the cache, and are not kept in it.
- A cached statement is not authorized again. Those compiled for Flotilla itself are marked.
- The authorizer is not told a table's new name, nor what a foreign key refers to. Those statements'
  text is searched for reserved names.
- `SELECT optimize(t)` on FTS4 writes and claims to be read-only. A commit hook stops it.

**Not solved** at first. SQLite cannot be interrupted inside one function, and `instr()` on two huge strings
is quadratic. Such a call keeps a low-priority thread, and its own database, until it returns. It is now [ended at its time limit](../bugs/tenant1-function-cannot-be-stopped.md),
and [writers wait until then](../bugs/slow-function-holds-up-writers.md).

## Details that the manual leaves out

These hold for 0.2.0.

### A tenant's SQL

SQLite sees one file, through a VFS that maps it to the tenant's replica. An authorizer refuses:

- `ATTACH`, `VACUUM INTO`, `load_extension()` and `fts3_tokenizer()`;
- TEMP objects, which would shadow tables for other streams;
- setting any PRAGMA that would change what other streams get, `writable_schema` among them;
- reading the raw index of a full-text table or an R-tree, such as `NAME_data.block`, which keeps traces of deleted rows;
- SQL that names such a table, `libsql_flotilla_keys` or `libsql_flotilla_feed`, and has a join with `USING` or `NATURAL`, also in a view or a trigger;
- changes to objects named `libsql_flotilla*` or `_flotilla*`, also from triggers.
