# What a migration does to foreign keys

A key's action changes a row only if the file has asked for that, and is skipped only if the file has asked for that. No file adds a violation.
This replaces the part on keys of [migration-tools.md](migration-tools.md), which still describes the migrations that were accepted before cluster version 3.

**The problem.** Whether a tool runs with foreign keys on depends on its connection string, which Flotilla cannot see. Each guess from the file's text lost rows for somebody.

## One setting for each statement

SQLite ignores the `PRAGMA` inside a transaction, but `sqlite3_db_config` works there. So the file goes to the binding as one statement, and nothing of it outlives that statement.
A file may now need both settings, and a dry run never has to stop between two files.

## Telling whether an action changes a row

| Option | Outcome |
|---|---|
| By the shape of the SQL | That was the bug. A plain `INSERT` cascades through `ON CONFLICT REPLACE`, or a trigger |
| Temporary triggers on the parent | `REPLACE` does not fire them, unless `recursive_triggers` changes the file's meaning |
| Temporary triggers on the child | They cannot tell a cascade from the removal of an old orphan |
| The preupdate hook | Its depth is the same for a trigger and an action. To look for the children there would put SQLite's rules for keys into our C, and a build may lack the hook |
| **Run it both ways** | Chosen |

Only a statement into which SQLite compiles an action is in question. It runs with keys on, and stands if all the rows that it changed were its own. Otherwise it is rolled back and runs with
keys off, and stands only if both runs changed as many rows and left the same values in every key that has an action. None of the other options was built.

## An `ON` after an `OFF`

At first that asked for nothing, since drizzle-kit writes it between two rebuilds. But a plain file, or Prisma's, means it, and an existing test relied on that. So it counts wherever the tool would heed it.
A node cannot recognize a Drizzle file without breakpoints, so the command refuses one that changes rows after an `ON`, other than by filling a `__new_` table.

## Violations

Counting them let an old orphan that was deleted hide a new one. Rowids change in a rebuild, so an orphan is known by its tables and by 16 bits of the hash of its key. A table's name counts only if it exists both before and after.
A file that changes an old orphan's key is refused too.

## Accepted migrations

Some databases have had them, so new ones must get the same rows. The catalog's text of a new migration begins with a mark, which travels with it into shards' copies and backups and is no part of its checksum.
Text without the mark is read by `migrate/earlier.go`, which is why those rules could not be deleted.

## `TEMP` tables, and strings in double quotes

Two of fifteen public folders have a `TEMP` table that the same file drops. It is made an ordinary one, which nobody can see, since a file is one transaction. Its `IF NOT EXISTS` goes, or a real table of that name would be filled and dropped.
Two others have a string in double quotes. That stays refused: the same text is how [a rebuild stores a column's name in every row](../bugs/misspelled-quoted-column-is-a-string.md), and the error says what to write.

## Details that the manual leaves out

These hold for 0.2.0.

### Foreign keys

- Even after `ON`, a `DELETE` without `WHERE` may not cascade if the file has copied that table or fills it again.
- An `ON` counts as nothing where the file's own tool would run it inside a transaction: in drizzle-kit's and golang-migrate's files, and in those of goose, sql-migrate and dbmate unless they ask for
  no transaction. There, delete or update the children first.

A migration that was accepted before [cluster version 3](../../docs/guides/operate.md#upgrades) keeps its meaning: foreign keys are off if it has a tool's marks, says `OFF` or only rebuilds tables, and otherwise on.
A dry run stops, and exits 3, between two such files that differ in that.
