# Judging a migration by what it does

Two rules kept a file from running when it should not, and both read its words. Each round's testers found another spelling that passed.
A guess may now make a rule stricter, but none lets a file run.

## Undo halves

| Option | Outcome |
|---|---|
| More words, in more languages | A mark can be any text, even `--` alone |
| Run both halves, and see whether the database ends as it began | Needs a database before the file is accepted. Most halves put back only the schema, or a part of it |
| Refuse whatever is not an addition after any comment | Refuses nearly every hand-written rebuild and backfill |
| **Compare the statements on the two sides of each comment** | Chosen. `effects.go` says what a statement does to which object, and `reversal.go` which pairs cancel |

We first meant to spare a scratch table, as one that is read before it is dropped. But the undo half of "make a table of roles, and give users theirs" looks just the same. It is refused, unless it is `TEMP`.
A second `INSERT` into an existing table counts too, since a ledger is undone by an offsetting row.

We meant to delete the English words, and kept them. Under `-- Rollback`, a half that undoes by way of another table or a trigger is still caught, which the pairs cannot see. Under an unknown mark it is not, nor is one that undoes an `UPDATE` by a rebuild: that looks like making a column `NOT NULL`.

The check used to be part of parsing, which every node repeats for each stored file. A stricter rule would so have taken accepted files from all new databases. It now runs only on a submission, and not if a database has had the file.
The line that overrules it is left out of the checksum, or a file that production has had could never be given to a new cluster for tests.

The largest file, of 512 KiB with a comment on each of 15,000 statements, is checked in 0.56 s (`BenchmarkCheckOfTheLargestSeed`, one run on a busy machine).

## Tables that an application made

This replaces the rule in [unknown-past.md](unknown-past.md#tables-that-an-application-made).

| Option | Outcome |
|---|---|
| Leave every database with tables and no record alone | The least code. It stops the documented first use, a file with `IF NOT EXISTS`, which is harmless |
| Count changes with `total_changes()` | Counts the rows of new tables, and misses a dropped table or column. A faithful rebuild would be refused |
| Run the file twice, and see whether the second run changes anything | Passes a seed that brings back a row which the customer has deleted |
| **Hash the rows of the old tables' old columns before and after** | Chosen. It sees through triggers and rebuilds, and lets a file fill what it has added |

We first asked this of every database with tables and no record. That refused over twenty of our own process tests, in which a first file only builds on an application's tables, and every restore to a state before the first migration.
So it is asked only if the files make one of the database's tables, and of the first file alone if that is written to be repeated. Those words make the rule stricter than it was, and spare nothing.

The database keeps the names of the columns that it came with, in the table that already marked an unknown past. So files that come singly are judged like a folder, and no format changes.
A column beyond those proves that the application did not get that far, and ends the comparisons, if a file has added it by a statement that would fail a second time.
At first any new column counted. The tester of the fixes then had a file run twice through one more `CREATE TABLE IF NOT EXISTS`, which 0.2 had refused, and through a table that the application made later. Our first thought was to end the doubt for good at that moment. But the next file may drop the column again, so the proof is looked for each time, and a column that a later file takes away is none.
What the first file adds is no proof for that file: an application's `schema.sql` grows from release to release.

The job begins before the cluster has all of a folder. So the command first tries new files together on each such database, if a later one takes something away. That costs such a run one more call to every database.

A leader of 0.2 would ignore the request to compare. So until cluster version 5, such a database is left alone if any file has a statement that could change rows.

This deleted `rebuild.go` and `harmfulTwice`. Nothing here is on the path of a write, and the two reads were not timed.
