# Changing a table

Since most of this was written, a stray PRAGMA is [refused as well as remembered](../bugs/refill-after-a-missed-pragma-empties-children.md), under [one rule](#one-rule-for-an-off-that-is-missed).

libSQL's `ALTER COLUMN` edits the table's definition in place, and then converts and checks its rows.
`DROP TABLE` changes no other table's rows. Only migrations that 0.1.0 accepted still follow the earlier rules below.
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

## The PRAGMA that was no choice

At first any `PRAGMA foreign_keys` on a stream lifted the guard. We had guessed that `ON` means "cascade", but tools send it to put the default back.
Knex 3.3.0 emptied a child table with two migrations: the first sent `OFF` and `ON`, and the second rebuilt inside a transaction, where `OFF` does nothing.
The second half of a split file of drizzle-kit's starts with `ON`, and lost 202 postings of 202.

| Option | Outcome |
|---|---|
| Know more names, such as `_knex_temp_alter123` | The next tool has another |
| Never cascade | The simplest rule, but `ON` and then `DROP` is documented to |
| Decide at the commit, by whether the name is taken again | Exact, but many rebuilds are in no transaction |
| Drop without foreign keys wherever a copy seems to exist | A wrong guess leaves orphans in silence. Refusing on a wrong guess costs a `DELETE` |
| **Cascade only after an `ON` that changed nothing, with no table made since, and no copy in sight** | Chosen. Every rebuild makes a table before it drops one |

A table that is made while no child has rows does not count, so a script that sets up its own tables still works. `flotilla migrate` [reads the whole file](migration-tools.md) as well.

The error used to advise the PRAGMA alone, which the native client forgets between calls. It now names three ways that need no stream, and `knex.test.js` follows each.

## What counts as a copy

A client may open each stream with `ON`, and a rebuild may be split over files, so the copy must be recognized by itself. At first it was a later table with most of the columns
and as many rows. A rebuild that renamed the columns, or left out rows, or gave the table a key to itself, then still emptied the child.

| Option | Outcome |
|---|---|
| Any later table | Nearly every `ON` and `DROP` would be refused |
| Note which table was filled from which | Misses rows that went through the client, and needs a record in every database |
| Cascade, and keep the rows in case the name is taken again | Keeps what was deleted |
| **A later table that holds one of the keys, in any column** | Chosen. A rebuild that keeps no key leaves no child its parent |

A later table with most of the columns counts even while it is empty. An earlier table, or a descendant, counts only if it has most of the columns and holds a key.

**Cost.** Integer keys coincide, so a later table that has nothing to do with the dropped one often stops a drop that d1d15c9 let cascade. Nothing tells the two apart until the next
statement. The error names that table, and a `DELETE` ahead of the drop does what was meant. Such a drop reads the later tables once for each column, at worst.

**What remains** is what SQLite does on request: `ON` and `DROP` cascades while the only copy is in the client's memory.

## A table that is refilled

`PRAGMA foreign_keys = OFF`, `DELETE FROM parent` and `INSERT` emptied the children whenever that PRAGMA missed: inside a transaction, as in every `batch()`, or on a stream of its own, as in every `execute()`.

| Option | Outcome |
|---|---|
| Honour an `OFF` inside a transaction | SQLite documents the opposite, and a program that works on a file would get orphans here |
| Refuse that PRAGMA | Knex and Rails send it in transactions that are sound |
| Refuse every cascade after it | Also those of a stream that deletes one row much later, and means it |
| Refuse to empty a table that has a copy, with no regard to the PRAGMA | Archiving rows and then deleting them is right, and a copy in the client's memory is missed |
| Refuse the `DELETE` at once | A loader of fixtures empties all tables, in any order |
| **Refuse the commit, if emptying a table has cost a child rows that the client did not give up itself** | Chosen. Outside a transaction that is the `DELETE` |

Emptying is a `DELETE` without a condition, or with Prisma's `1=1`. On the stream whose `OFF` was ignored, any `DELETE` or `REPLACE` counts if it reads a table that has most of the columns and one of the keys.
At first it was enough that such a table existed. The comparison with stock SQLite in `test/independent` then had a sound transaction refused.

An `OFF` whose stream closes before it has written is remembered by the database for ten minutes, or until an `ON`, a write under an `OFF` that worked, or a refused drop, whose error advises the `DELETE`.
In the leader's memory alone a failover would have lost it, so it is a row among the idempotency keys. That makes such a PRAGMA a write. It never waits for the lock or for space, though, and is then kept in memory only.
One inside a transaction counts only if that commits: at first a call that was rolled back changed the file, which `test/independent` caught.

**Cost.** For those minutes another client's `DELETE` of a whole parent is refused too, unless its stream has said `ON`.
**What remains** cannot be told from a sound program: a `DELETE` with a condition that reads no copy, or is on another stream, and a refill whose `OFF` has expired or was taken back by another client's `ON`.

## One rule for an OFF that is missed

Release 0.2 [refuses every script that leaves its `OFF` standing](stock-clients.md#an-off-that-is-left-standing), and so needs less of this.

On a file, no action runs between `OFF` and `ON`. So none runs here either, if it is Flotilla that has lost the `OFF`. The shapes above remain only where actions are documented to run:
after an `OFF` inside a transaction, at the head of a dump, or on a stream that the application closes itself.

| Option | Outcome |
|---|---|
| Only refuse the PRAGMA, and remember nothing | Tried. A program that catches the refusal lost rows that 0.1.0 kept. Its next call has no baton, and the bytes of a cascade that is meant, so only the database can know |
| Also refuse every script that leaves the `OFF` standing | No dump could be loaded, and it does nothing for that program |
| A flag in the baton | Kept, but it serves only a stream that lasts |
| Refuse every client's actions | One script of an operator's would stop the application's deletions |
| Refuse them after an `OFF` inside a transaction too | SQLite cascades there, and the comparisons with it hold Flotilla to that |
| Let a transaction cascade if it goes on to empty the children too | Tried. One that refills the parent and then the child copies an empty child |
| Refuse them after `@libsql/client`'s `executeMultiple()` too | Tried, and undone. Its documents and ours say that the script has a connection of its own, so the next call's cascade is meant. They are refused only if the script [had no use for its `OFF`](../bugs/idle-off-of-a-script-is-forgotten.md) |
| **Refuse the actions of the same token** | Chosen. A client object has one token, and the PRAGMA would not have reached beyond it |

No node sees a program end, so the note must expire, or its successors would be refused for good. It lasts as long as an idempotency key. A program that counts on its `OFF` for longer, or under another token, is not noticed.
A note that comes while another transaction has the lock is in the leader's memory until the next commit.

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

MikroORM knows no such prefix, and its schema update failed on `DROP TABLE IF EXISTS libsql_flotilla_keys`. That statement now does nothing, since the tenant has no
table of that name. Without `IF EXISTS` it is still refused.

## Details that the manual leaves out

These hold for 0.2.0.

### Changing a table

- A new type converts their values: `'007'` becomes `7` in an `INTEGER` column. No trigger fires.
- It fails, and changes nothing, if a row would break a constraint, or a stored generated column would no longer match.
- A full-text table with external content is rebuilt, and a contentless one that would go stale makes it fail. Other copies are yours to update.
- It cannot change a column's name, its `PRIMARY KEY` or `UNIQUE`, the type of a primary key, or a generated column.

### Dropping or rebuilding a table

To rebuild a table and keep its children, do one of these. Do not rename the old table first: its children would follow it.

- Use [a migration](../../docs/reference/migrations.md#foreign-keys).
- Call the new table `__new_NAME`, as drizzle-kit does, or `_alembic_tmp_NAME`. The old one is then dropped as if foreign keys were off. Outside a transaction, the two must have the same rows.
- Copy all rows to a `NAME__temp` with the same primary key, and drop the old table within a transaction, as GORM does.
- Send the whole rebuild on one stream, with `PRAGMA foreign_keys = OFF` ahead of any `BEGIN`, and `ON` at the end.
