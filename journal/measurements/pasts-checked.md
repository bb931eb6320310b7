# Migrations, imports and old clusters, checked by another

A model that wrote none of [the rule on unknown pasts](../decisions/unknown-past.md), nor the rise of old clusters, tried to break both on real nodes at 80750a97. The verdicts are model-labelled.

## What broke

Each is mended, and its test was seen to fail first.

| Case | What happened |
|---|---|
| A first file rebuilds a table, a second multiplies its rows, and the application has run both | They were multiplied again, with exit 0. The rebuild's `CREATE TABLE` was taken to stop a second run |
| A first file with `IF NOT EXISTS` and `INSERT OR IGNORE`, as the manual asks | It was refused |
| A fresh start, and an export from before the first migration | It counted as done without the old files' changes |
| `INSERT`, `-- Rollback`, and an `INSERT` that offsets it. Likewise `PRAGMA user_version` | Both halves ran. 8c37632c refused the file |
| An import or a fork that is left alone; the repeat of an import whose migration failed; `db restore --migrate` | Exit 0, and the database lacked its migrations |
| `db import DIR` beside a database that was resumed since its export | It was suspended again |
| `--retire`, repeated while the bucket is away | Exit 0, though it was not saved |
| A dump with lists of columns, the first of which is called `oid` | It passed for one with rowids |
| `query.sql.go` or `user.sql.ts` among migrations | The folder was refused |

## What held

- A retired name outlasts going back to 8c37632c, a recovery by either build, and a rescue. That build reads today's manifests. A node of it answers `--retire` with 405.
- Of 18 folders, in the layouts of six tools or damaged on purpose, all others that 8c37632c takes are taken, but for two that the changelog lists: a lone `U` file, and `schema.sql.gz`. None of 23 variants of a dump was misread, by import or by pipe.
- Clusters of e1b777e9, of 3 nodes and of 12 in two cells, went back to that build before the rise, rose through six kills, went back to 8c37632c, and were upgraded. All 30 databases had every write at each stage.
- The four fixtures of d1d15c9 and e1b777e9 gave their recorded answers after six starts that were killed within a second. So did they under 8c37632c afterwards, where their tokens were not tried.
- Five nodes of 8c37632c at version 2 rose as soon as one ran this build, and kept all of 1,480 acknowledged writes. From then on 0.1.0 cannot be put back.
- `Found` returns an error on a full disk. The panic in `internal/migrate`'s tests was most likely their own `must`, which wraps that call; its message was not kept.

## What remains

- The repeat of a creation that got `MIGRATION_FAILED` gets 409. The directory does not say whether a database failed at its creation, and a 422 for an old one would advise a sign-up to delete another's database.
- An application's own run goes unseen if the first file arrives alone, or if the harm is in that file's rebuild.
- If the first two files are both withdrawn, a database that had only the first refuses the next, until that has a line `-- flotilla:follows`. This is from reading.
- A file whose statements were joined to the line of a comment is taken for an empty one, as by `sqlite3`.

## The breaks

| Break | Verdict |
|---|---|
| A first `migrate` stops on an application's tables | Keep. It changes nothing, and one flag ends it once. The manual's first use, a schema and then `ADD COLUMN`, passes |
| `db import DIR` retires names | Keep. Without it a restored cluster stops at its next file. It is for good, so the export of a test cluster can use up a name, and the command prints each |

## The tests that were changed

| Tests | Verdict |
|---|---|
| Exit 3 of a failed creation; the precedence table; empty files and `BEGIN`; the cell that stands alone | As strict, but for the accepted breaks |
| Dumps | As strict for real dumps, which bring an index's rows as values. The tests of triggers filled it by a `SELECT`, which is now taken to compute new rowids |
| `test/upgrade` | As strict. Version 2 no longer serves beside this build, and has two tests of its own |
| `trailer` | As strict, but no test had ever changed each byte of an export that has the mark. One now does |

This check changed seven expectations of exit 0, in `cli`'s `movein_test.go` and `backup`'s `imported_test.go`, to an error that says "left alone".
