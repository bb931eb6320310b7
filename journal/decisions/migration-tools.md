# Other tools' migration files

A file is read as its own tool reads it: only the upward half runs, with foreign keys as that tool has them. What cannot be run that way is refused
before anything is submitted. The checksum is still that of the whole file, so the records of d1d15c9 stay valid.

**The problem.** Tools steer a file by comments. `flotilla migrate` ran both halves of a goose file, so `DROP TABLE notes` reached every database, with exit 0.
It refused what drizzle-kit writes for two rebuilt tables, and its advice, to split the file, led a user to a split that deleted 202 postings of 202.

## Undo halves

| Option | Outcome |
|---|---|
| Refuse any file that has one | Safe, but every goose and dbmate user must keep a second, edited directory |
| Cut the file in the command line | `POST /v1/migrations` would still run it, and the checksum of a file that d1d15c9 applied would change |
| **Cut it where a node parses it** | Chosen. It also spares new databases the undo half of a file that d1d15c9 accepted |

Marks are found line by line, as the tools do, so one inside a string counts too; the half then ends inside a quote, and is refused.
We take more spellings than the tools, since a mark that is missed runs an undo half, and one too many only refuses a file. `-- Down`, and the marks of Play,
MyBatis and tern, are refused and not followed: their tools were not tried. goose reads CRLF as LF, also inside a string, and so do we for its files.

`NAME.down.sql` is passed over only if its `NAME.up.sql` is there. Names keep the `.up`, because d1d15c9 recorded them so.
Prisma and dbmate sort names as text, and drizzle-kit goes by its journal. The cluster orders by number, so a directory in which the two differ is refused.

## Foreign keys

drizzle-kit puts `PRAGMA foreign_keys=ON` after the *first* rebuild of a file. That is harmless only because its migrator turns them off, begins a transaction, and
SQLite then ignores the file's PRAGMAs. goose leaves them off, which is SQLite's default. So a file with a tool's marks runs with foreign keys off.
A plain file has no marks, and keeps them on, unless it replaces a table: it drops a name and takes it again. If all its other statements would do the same
with foreign keys off, it runs so. If it also updates or deletes, it may rely on a cascade; they stay on, and [the guard](changing-tables.md) watches the drop.

Emptying a table and filling it again from a copy is a rebuild too, and at first it cascaded, with exit 0. Turning foreign keys off for it was tried and dropped: a file that
counts on the cascade, and fills the child again as well, would have doubled the child's rows. Refusing the file outright would have stopped `DELETE FROM summary; INSERT INTO
summary SELECT ...`, which has no children. So such a `DELETE` is watched, by `total_changes()`, and a database where it reached a child refuses the file. A trigger's
changes count too, if the table has such a child. A `DELETE` in a file that neither copies nor fills the table cascades, as it says.
Dropping the file's own scratch table does not keep foreign keys on.

With foreign keys off, a `DELETE` that was meant to cascade leaves orphans. The tool would commit those. We count violations before and after, and the database
refuses a file that adds any. Demanding none at all would have refused every data migration on a database that came with orphans, as files from goose's world can.
The count costs two scans of the child tables, and a file that removes old orphans can hide as many new ones.

## Line ends

A checkout with CRLF made an applied file "other SQL". Normalizing before hashing would have voided existing records, so a file is instead compared by five checksums:
its own, and LF or CRLF with or without a byte order mark. A file that was applied with mixed line ends is recognized only as it was.

## Chosen databases

`--only` stores a migration as paused, with a list of names, in one transaction. It needs no new stage, and resuming, correcting and withdrawing work as after a failed trial.
Before it, a migration that was wrong without failing reached 6,000 firms in 16 s.

## How it was checked

`cli.TestMigrateDoesWhatTheFilesOwnToolDoes` has drizzle-kit 0.31.11, Prisma's schema engine and goose 3.30.2 migrate a local file, and compares rows and schema.
dbmate, sql-migrate, Flyway and golang-migrate were not run: `migrate.TestOnlyTheUpwardHalfRuns` and `TestDirectoriesOfOtherTools` have their forms.
Saving two samples in 23 other ways each found one silent misreading. With CR alone for line ends, a dbmate file was a single comment, and passed for an empty migration. That is now refused.

## Harmless files

Seven of fifteen public folders were refused. These are now taken, from cluster version 4 on, since an earlier node would read the stored file as invalid:

- **A file without statements.** A last file without even a comment is still refused, as it is probably unfinished and could not be edited afterwards. So is blank SQL over HTTP, unless the request says that it is meant.
- **`BEGIN` and `COMMIT`** in any file that its tool does not wrap, and the `COMMIT ... BEGIN` by which a file steps out of its tool's transaction. Ours stands for them.
- **A comment that speaks of undoing,** if the tool says where the undo half is, or has none, or if the rest of the file only adds things that it has not removed. To look only for a later `DROP` would have let in undo halves that update rows, or put back what the file dropped.

## Details that the manual leaves out

These hold for 0.2.0.

### Other tools' files

| Tool | Understood | Refused |
|---|---|---|
| drizzle-kit | `--> statement-breakpoint`, and the first line of a `--custom` file | A journal that lists other files than there are, or in another order than their numbers |
| Prisma | `NAME/migration.sql` | Names that sort otherwise as text than by number |
| goose, sql-migrate | `Up`, `Down`, `StatementBegin` and `End`, `NO TRANSACTION` | Migrations in Go; variables under `ENVSUB ON` |
| dbmate | `migrate:up`, `migrate:down`, `transaction:false` | As for Prisma |
| golang-migrate | `NAME.up.sql` | A `.down.sql` without its `.up.sql` |
| Flyway | `V1_2__name.sql` | `R__name.sql`, a `U` file without its `V` file, callbacks, scripts, `${placeholders}`, and settings such as `shouldExecute` |
| Knex | Nothing. [Run it on each database](../../docs/reference/other-clients.md#drizzle-kit-and-knex) | |

These are refused in any directory:

- Names in the styles of two tools, such as `V1__a.sql` beside `2_b.sql`.
- A numbered file that is not SQL, but for Markdown, Go tests and editors' backups. SQL in a subfolder, which gets only a note under drizzle-kit, goose and dbmate.
- A comment such as `-- Rollback`, if the statements after it could undo those before it and no tool says where the undo half is. Reword it.
- In a file that has a tool's marks, such as `-- +goose Up`, a line inside a string that the tool would take for one.
