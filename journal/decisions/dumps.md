# Importing a dump

**The problem.** D1 exports only SQL, and many people keep dumps. Through `flotilla sql`, one of 12 MB took 44 s, and most did not load at all: they
set `writable_schema`, put children before their parents, or hold Flotilla's own tables.

| Option | Why not |
|---|---|
| Let tenants' SQL do those things | `writable_schema` would undo the sandbox |
| Run the dump at a node, outside the sandbox | Unbounded work from a stranger's file, beside other tenants |
| Rewrite the dump | Each virtual table's shadow tables would need code of ours |

**Chosen.** The command runs the dump in the SQLite that it is linked with, and imports the file. The node checks that as it does any other. The dump may attach no other file.

**Measured.** A dump of 104 MB, with 500,000 rows and one blob of 20 MB, into three nodes on a busy machine: 7.6, 7.0 and 6.9 s. `sqlite3` 3.53 followed by
a file's import took 6.5, 5.5 and 5.0 s, alternately with those.

**Line ends.** Python writes a string's CR LF as it is, so turning each into LF would change data. Leaving all would change it too, once an editor has converted the file.
So the end of the first statement's line decides.

**Its end.** A dump without a transaction, as D1's is, cannot be told from one that was cut between two statements, so it needs `--whole`. Its shape was tested, but no file from D1 itself.

## Through `flotilla sql`

There the database exists, and the token may be a tenant's, so only a tenant's SQL will do. A script that begins as a dump does, and only creates and fills
objects that the database lacks, is loaded into a local file too. That file is then read out as plain statements, in one transaction, with 256 KiB of rows to
an `INSERT`. A virtual table gets its rows through its own interface, so no code knows its shadow tables. Statistics are gathered anew, and old keys are left out.

Any other script runs as it is written, as it always has. So does, but in one transaction, a dump that this way would change: one with a contentless full-text table or an index that differs from its content, with a record
of migrations, or with orphans while it does not turn foreign keys off. If that then fails, the error gives the reason and names `db import`.

A dump of 100,000 rows and 13 MB took 4.0 s, in one run with three nodes and the command on two busy CPUs.

A dump that begins a transaction may also have `DROP ... IF EXISTS`, as DB Browser for SQLite writes it. It is replayed if the database has nothing of those names, and otherwise runs as it is written.

## Rowids

A plain `.dump` keeps a virtual table's rowids and drops those of a table that has no column for them. Two fixes read the triggers to learn whose rowids an index held, and compared the sets.
Both had holes: an application can feed the index itself, and the old numbers can be in any column while both sets are 1 to n.

Now no trigger is read. A dump is refused if it gives rows without rowids to such a table, and has data for a virtual table. `--accept-new-rowids` is the user's word that the two are unrelated.
Two cases are known to be safe, and need no flag: an index that names its content and agrees with it, and one that a script fills as it runs. Rowids in an ordinary table's column stay unseen; SQLite never promised those.
