# Changing a table

libSQL's `ALTER COLUMN` edits the table's definition in place, and then converts and checks its rows.
`DROP TABLE` changes another table's rows only if its own stream has turned foreign keys on.
Our own tables are named `libsql_flotilla_*`, which drizzle-kit leaves alone.

## The rows that were lost

`drizzle-kit push` (0.31.11) with `dialect: "sqlite"` reported success and emptied a child table. A recording
proxy showed seven calls, each with no baton and each ending in `close`:

    PRAGMA foreign_keys
    PRAGMA foreign_keys=OFF
    CREATE TABLE __new_users ...
    INSERT INTO __new_users SELECT ... FROM users
    DROP TABLE users
    ALTER TABLE __new_users RENAME TO users
    PRAGMA foreign_keys=ON

So the drop ran with foreign keys on, and its implicit `DELETE` cascaded. A local file has one connection, and
keeps its rows. Any Hrana server that has foreign keys on would do as we did.

| Option | Outcome |
|---|---|
| Only document it | The warning is read after the loss |
| Let the PRAGMA outlive its stream | It would turn the checks off for the application's other streams |
| Refuse a PRAGMA that is alone on its stream | Stops the push before it begins. But over a WebSocket the close is not yet known, and harmless callers would fail too |
| Never cascade on a drop | Leaves orphans in silence, although foreign keys are on |
| **Refuse a drop that would change other tables' rows, unless the stream chose** | Chosen. It covers any tool, and a PRAGMA that was ignored inside a transaction |
| **And drop without foreign keys if `__new_NAME` exists** | Chosen too. A refusal alone would stop the push half way, with the copy left behind |

What no server can mend: the seven calls are not a transaction, so a row written between the copy and the drop
is lost. The client guide says to use `"turso"`, which sends one batch.

## ALTER COLUMN

libSQL replaces the text and looks at no row. That leaves files which fail SQLite's integrity check: a NULL under
`NOT NULL`, text in a numeric column, an index in the old collation. And rows that are older than their column
would change with its default. We could then not import our own export.

Rebuilding the table would be right in every case, but writes all of it, and one call may change 256 MiB. So the
text is edited in the way SQLite documents, and rows are stored again only if the default, the affinity or the
collation changes. SQLite judges the new text in an empty scratch database, inside the sandbox, and what it made
of it is compared with the old: keys that differ are refused. We parse only as far as the commas.

Comparing 150 random alterations with a copy into a new table found that a `REAL` default on an old row became `'1'`
and not `'1.0'`. A hand-written case found that an `UPDATE` does not convert the key of a `WITHOUT ROWID` table, and
reports no error. So a primary key keeps its affinity.

## Our own tables

drizzle-kit drops what it does not know, and skips `sqlite_*`, `libsql_*` and a few vendors' prefixes. Hiding our
tables' columns would not do, since it also reads `sqlite_master`. More tools skip `sqlite_*`, but SQLite reserves
that for itself. An import renames the `_flotilla_*` tables of an older export, or it would get every migration again.
