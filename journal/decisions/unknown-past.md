# A database whose past the cluster cannot account for

A database gets a file only if every name in its record is in force ahead of that file, or else withdrawn. Otherwise it stops until a person decides.

**The problem.** A record has a name and a checksum for each file. With a name that the cluster did not know, `checkDue` guessed from numbers, checksums and times whether
that was a squashed history, a renumbered file or a later one. Each guess had a hole: [a renamed and edited file ran again](../bugs/renamed-and-edited-file-runs-again.md), and
[a file ran after a later one](../bugs/new-first-file-lets-an-earlier-one-run-late.md). A third hole was a race. The job begins with a folder's first file, before the cluster has the rest,
so a guess that needed a later file was right only if that came in time.

| Option | Outcome |
|---|---|
| More guesses | Two were tried, and taken back. The sound and the unsound records are the same |
| Submit a folder in one step | Ends the race alone, and needs a new format |
| **Refuse while any name is unknown** | Chosen. It needs no later file, so there is no race, and no query of times |

`--retire` stores a name as a withdrawn migration without SQL. A rescue already made such rows, so the shards' copies, the backup and the earlier build take them as they are, and no format changed.
It is not `--withdraw`, whose 404 catches a misspelt name. Such a refusal pauses a trial. If it did not, the file would be released untried, and the retirement would then give it to every database at once.

An export's manifest now lists the withdrawn names, and `db import DIR` retires them first. Without that, the rule would stop every restored cluster that had ever withdrawn a file.

## Starting afresh

A file with the whole schema, under `IF NOT EXISTS`, passed on an older export that lacked the last old files. The rule above does not see that, since all its names are withdrawn.

| Option | Outcome |
|---|---|
| Compare schemas | A change of rows leaves no trace there |
| Require every withdrawn name | Most databases rightly lack one that was withdrawn as a mistake |
| Store, at a withdrawal, that it was the first in force | Depends on the order of the withdrawals, needs a format, and knows nothing of those that are done |
| **Require the last withdrawn name before the first in force** | Chosen. It is wrong only if that very file was a mistake. The new file can then name another in a comment, and the manual's recipe always does |

## Tables that an application made

An application may have run the same files itself. Leaving every database with tables and no record alone would be the simplest rule, and would stop the documented first use: a file with
`IF NOT EXISTS`, or files that build on the application's tables. So such a database is left alone only if both hold:

- It has a table that the files create without failing if it exists.
- A second run could do harm: some file drops or renames a table or column, or changes rows before any statement that would fail a second time.
  A rebuild in the first file counts unless it copies every row, and every column that this database has, as it is (`migrate/rebuild.go`). At first every rebuild counted, and that stopped a sound file which the independent
  checker sends. Then none did, and one that computed values or added a column could run twice. The database's columns tell the two apart: a column that the copy leaves out exists only if the application has been there.
  An `INSERT OR IGNORE` there does not count. [A later check](../measurements/pasts-checked.md) found that such a rebuild must not count as failing a second time either.

That needs the whole folder, so it has the race above. The command therefore asks each database before it submits a cluster's first files. That is one read of each, once, and only for such a folder.

**What remains.** A program that submits one file at a time over HTTP is judged by those that it has sent so far, and [nothing can mend that](../bugs/later-file-repeats-what-an-application-ran.md). Nothing shows that an application ran files which do not create its tables. A `user_version` counted as a sign for a while, but an application that hands over only its new files has one too.

## A creation whose migration fails

It answered 201, so a sign-up handed out a database that lacked tables. A field in that answer would reach no existing program, and 409 is what those take for "it exists already, go on". So it is 422, `MIGRATION_FAILED`.
The database stays: its listed failure is what shows the operator the cause, and what lets a released file be corrected. A repeat of the request therefore gets 409.

Nothing here was timed. None of it is on the path of a write.
