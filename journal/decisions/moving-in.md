# Databases that have had migrations elsewhere

A database without our record gets no migration on a guess. The operator says how far it is, and that is written into its own ledger.

**The problem.** An earlier system had run `UPDATE invoices SET amount = amount * 100`. `db import` ran it again, 25,000 became 2,500,000, and it said "Imported".
The remedy, `--skip`, works only after a failure, and took 3.5 s for one database and one migration: about twelve hours for 6,000 firms.

| Option | Outcome |
|---|---|
| Read the other tool's record | Each tool identifies a file in its own way, and most databases that need this have no record at all |
| Guess from the schema | A data migration leaves no trace there |
| Keep the operator's word in the directory | It would not travel with an export, and a sweep could get to the database first |
| **Write it into the file before the database exists** | Chosen. No moment has the database without its ledger. An empty ledger means "none" |

A file's own record counts for more than the flag, so one flag serves a mixed directory. If the flag names a migration that the record lacks, the import
is refused: either could be wrong. A manifest vouches that a file without a ledger had no migration *here*. It writes no ledger, because that file may
be one that another tool has migrated, and must then still be left alone.

`migrate --applied-through` gives a ledger to each database that has tables and none, before it submits any file. It keeps no state, so it can be repeated.
It cannot tell an imported database from one whose application made its own tables, and treats both alike.

Without the flag, a database with rows in one of 22 known tables, such as `__drizzle_migrations`, is left alone. Matching any name with "migration" in it
would have caught an ornithologist's data. Such a database is listed as failed, but has not run the file, so it does not pause the trial; the first five names
of a fleet that has just moved in would otherwise stop everyone else.

**Cost.** A database without a ledger gets one more read before its first migration. An import that wrote a ledger differs from its file, so repeating it needs `--skip-existing`.

**What remains.** The directory [notes an import](../bugs/imported-database-gets-its-migrations-again.md) that came before the cluster had migrations. A database whose application has made its own tables is [left alone if a second run could change rows](unknown-past.md#tables-that-an-application-made).
