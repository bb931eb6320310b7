# Undoing a migration, and running one as written

A migration can be withdrawn for good, and a database's name can be held back from all of them.
The job checks both once it has the database's write lock, against a reading at most 250 ms old.
A file that one transaction cannot honour is refused before anything is submitted.

**The problem.** After a migration that deleted the wrong rows, importing the good export ran it again and exited 0: one row of three
was left. The file could not be edited, skipped or removed.

**Withdrawing.** Deleting the row would let the next deployment, which still has the file, submit it again. So the name stays, and is
refused. A withdrawn migration shows no counts, since the directory keeps one number for each database and that passes over it; each
database's own table is the truth, and `--applied` reads it. The job used to read its list once for a whole sweep. With no check
before each visit, the test's withdrawal returned at 45 databases and the job went on to all 200. A linearizable read for each visit
would put the root on the job's critical path, so visits share a recent one and a withdrawal waits until those have aged. No timing
protects a restored database: the job reads the list after it has listed the databases.

**Holding.** A flag on import was the other way to keep a migration from one copy. It has to be repeated on every retry, and forgetting
it once runs the migration. A hold on the name is made first, survives any interruption, and needs nothing of the import.

**A migration that is on its way.** The check first came before the call, and the call could wait behind a transaction. In four runs of four, a
migration ran seconds after its database's hold had been confirmed. A withdrawal had the same gap.

| Option | Outcome |
|---|---|
| Have the hold wait in the same queue | The migration runs first, and one that is delayed in the network still comes after |
| A counter in the database, which the hold raises and the migration tests | Sound, but the hold waits behind the migration too, and changes a file that an import compares byte for byte |
| **Take the write lock in one call, check, and send the SQL in a second** | Chosen. A hold then takes the lock once, to wait for a migration that had passed its check |

The price is a round trip for each migration, during which that database's writers wait. If the job's node dies just then, they wait for the
idle transaction's 5 s, in at most 16 databases. Such a commit records no id, since the table of migrations is its record.

**Salvage** reads the holds from the newest copy of the root. Without a sound one it cannot know them, so the import refuses until it is told to go on.

**The procedure** is one loop that asks each database whether it has the migration, so running it again is all that resuming takes. Its
test loses the answer to each request of each step in turn. A first draft, never run, deleted the affected databases and then imported the whole
export, which would have brought back firms that had left since. The second saved to a fixed directory, so a later undo took the earlier one's files
for its own and deleted writes that were in none. Now each database is saved just before it is deleted, and the last check asks the cluster.

**Foreign keys.** SQLite ignores `PRAGMA foreign_keys` in a transaction, so we moved any `OFF` to the front. Cascades then stayed off after
the file's own `ON`, and renumbering two accounts left each with the other's amounts. `sqlite3_db_config` can switch them inside a
transaction, but the switch would have to reach through the call protocol into shared connections. Instead the parser notes the setting
under which each statement that can change rows would run. One setting is honoured, and two are refused. A dry run had the same fault
across files, and now stops where the setting would change.

**Bytes and order.** `encoding/json` turns Latin-1 and half a surrogate pair into U+FFFD, and drops unknown fields; all three are now
refused. A last statement without a semicolon no longer gets ours. The first file of a directory claimed to follow
nothing, so a new one that sorted first ran last; the command now compares the whole directory with the cluster first.
