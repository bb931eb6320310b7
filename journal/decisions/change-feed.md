# The change feed

This is the design of 0.2.0. [The feed at its limits](feed-at-its-limits.md) has what 0.3.0 has changed of it.

**Problem.** A service with 6,000 databases could send no webhook and fill no warehouse without polling all of them, and a restore made that skip postings.
Nobody could see who had changed a row, or take back one commit. The bars: no cost when off, 15 µs and 250 bytes for a posting when on, month end held with
99% of commits mirrored within 2 s, and under 1% of a node's CPU for a consumer that waits on 100,000 idle databases.

## Where the rows are kept

| Option | Outcome |
|---|---|
| Decode the page deltas of package `commit` | They have no rows and no actor, and are dropped when the buffer is full. Not built |
| SQLite's session extension | 90 µs a posting in an earlier trial, and it misses rows with NULL keys |
| **A reserved table, written on the committing connection** | Chosen. It is in the same delta, so failover and backup need nothing new |

## What a posting costs

`BenchmarkPostingWithFeed` has two nodes in one process take turns, with the feed and without, on 80 databases of 20 MB. Each design ran three times, side by side on a quiet CPU each.
The figures are µs more than without, which was 81 to 91 µs in rounds of 40 calls and 63 to 72 in rounds of 400.

| Design | Rounds of 40 | Rounds of 400 | |
|---|---|---|---|
| Note old values in the hook, and read each row again after the commit | 40, 43, 45 | 29, 30, 30 | c16d2a15 |
| Take new values from the hook too, and read again only after a failed statement or a rollback to a savepoint | 26, 29, 32 | 20, 22, 24 | b95e55d7 |
| And gather the rows in C, for one hand-over to Go | 23, 24, 28 | 15, 18, 19 | 8c77d425 |
| And prefetch the recorder's buffers | No gain that showed | | Not kept |
| **And write the entry in the [shared transaction](shared-transactions.md)**, on a busy CPU, beside 81 to 86 and 63 to 65 | 17, 18, 18, 19, 27 | 8, 12, 12, 12 | 72c4f096 |

An entry takes 192 bytes of the file, and 190 to 217 of the delta. Off, four alternating runs gave 95 to 112 µs a posting, and 95 to 111 for the commit before. Opening a database was 1.17 to 1.43 ms against 1.27 to 1.33.

**The bar of 15 µs is met only in large rounds.** Of what is left, comparing, encoding and inserting the entry take about 5 µs and the hook about 5. The rest is sealing and lending one more page.
A prototype in C had taken 8 µs, with warm caches. Here all of it is cold, as is the posting.

## Following a fleet

Each node lists its replicas in the order in which their logs last grew, from the engine's list of changed groups. It keeps nothing for a consumer, whose mark has a place in each node's list.

- All replicas report. With leaders alone, a leader's death could take the news with it.
- The first version reported the applied index. A new leader may not yet know that an acknowledged write is committed, so `--once` could miss it. The last index of the log is on a majority, and a read waits for it.
- Versions are compared for equality, since an index can fall after an accepted loss.
- A node that has restarted makes the next list complete. The consumer's stored versions keep that from waking anything.

Three reference nodes with TLS, 1,200 databases of which 240 were busy, and 9,000 writes a second. One run of each size, whose audits passed:

| | p50 | p99 | CPU for a write | Busiest node |
|---|---|---|---|---|
| A twentieth of the size, before entries shared transactions: off, 30 s | 9 ms | 40 ms | 270 µs | 81% |
| With the mirror, 70 s from sleep | 24 ms | 138 ms | 290 µs | 92% |
| Half the size, or 2.5 GB: off, 35 s | 7 ms | 21 ms | 265 µs | 80% |
| With the mirror, 70 s from 300 writes a second | 32 ms | 112 ms | 298 µs | 91% |

In the second run the first copy took 65 s, and ended as the load began. Of the 514,481 commits from 12 s later on, 99.9% were mirrored within 1 s, and all within 1.5 s. The mirror took 0.6 of a core and 228 MB.
A tenth of a node's CPU went to serving its reads, of which JSON is half. The full size was not run: its first copy would take over two minutes.

Idle, one node with 60,000 replicas took 0.53% of a core, then 0.94% while a script asked for the list as a consumer does, and then 0.62%. Each is four minutes, on a busy machine.
A scan of all replicas, each ten minutes, adds about 0.07%. When it ran each minute, a mirror added 1 to 2%. A restarted mirror read no database, and was current in a second.
With a real mirror on 60,000 replicas, a minute took 2.1% against 1.1%, but had a cycle of the collector, which was half of its profile. The consumer's requests were a tenth of that, or 0.2% of a core.
The start after a first copy reads each feed once more, since turning it on has changed its version: 68 s there.

## Migrations

At first any `ALTER` had the mirror copy that database again, at 14 MB/s, and so a fleet's migration copied the fleet.

| Option | Outcome |
|---|---|
| Send the SQL, for the consumer to run | The mirror's tables are unions without types, and other consumers are not SQLite. Not built |
| Copy only the altered table | That is usually the largest. Not built |
| Parse each statement | It must know which ones did nothing, and what a default becomes under an affinity. Not built |
| **Describe the table before and after each statement, and read a new column's value from a row** | Chosen. The catalog at the commit must agree with the steps, or the event stays opaque |

The event keeps `resync`, so a consumer that knows nothing of `tables` stays right. A rebuild, as Prisma and Drizzle make them, still costs a copy.
A copy now attaches the export and runs `INSERT … SELECT`: 39 to 100 MB/s for one file of 77 MB, against 13 to 16 row by row, and 38 MB/s for a whole fleet. Files in UTF-16 and keys of several columns go row by row.

## Choices

| Choice | Why |
|---|---|
| The table says whether the feed is on. The cluster's setting has an edition, and a leader follows it only if that is later | A leader with an old topology leaves no hole. `feed on --all` wakes nothing: a database starts with its next commit or read |
| A cursor has the entry's number and microsecond | A group that has lost commits gives their numbers again, also after `--accept-data-loss`, where its id stays the same |
| A name in `--tables` is looked for in 256 databases at most | To prove that none has it would wake all. `--future-tables` is for a rare table too |
| One read an hour is audited, for each token, address and database | A mirror makes 480 a second. One line for each token would not say which firms a leak had reached |
| On a full disk, a commit that deletes nothing is refused if its entry needs a page | At first it was a `reset`, and when that did not fit either, the whole feed went. A deletion now costs the oldest 16 KiB |
| The size limit rises by twice the feed's bytes | Otherwise the feed would fail writes. A tenant can so exceed its limit by up to a quarter |
| Expired entries are hidden by the reader | An idle database is never written, so it would show old values for ever |
| A large entry is read only by two requests at a time | A migration that updates all rows gives each firm one of 16 MiB |
| The mirror's columns have no types | Firms differ while a migration runs, and an affinity would change the values of some |
| A revert deletes all that the commit left, and then inserts the old rows | No order of updates is safe with UNIQUE. It checks all foreign keys before and after, which reads the whole database |

## What tests found

`database.TestReplayingTheFeedGivesTheDatabase` ran 300 seeds of the first design and 45 of the last. It found that the hook gives the default of an added `REAL` column as an integer.
Reading the sandbox found that a `NATURAL JOIN` would have shown the entries, as it once did the keys' results. An imported file could hide a table by the case of its name in `sqlite_schema`.
`test/feed` ran seven histories of kills, restores, deletions and namesakes, and both consumers missed nothing.
Turning it on under load in `test/upgrade` found that each database's second lone write failed with `SQLITE_NOMEM`: making the table had left its compiled statement stale.
A test of a rescue found that `mirror --once` exited 3 for as long as lost nodes were listed.

## Details that the manual leaves out

These hold for 0.2.0.

### Settings

A name in `--tables` must be a table of the database, or of one of 256 that are sampled, unless you add `--future-tables`.

### The mirror

- Each table begins with `_database` and `_key`. It has the columns that any database has, without types. A tenant's column with one of those two names gets another underscore.
- That may be 2,000 columns in all. A database that would add more waits, with a warning, so mirror tenants who define their own tables apart, with tokens that have `--match`.
- It follows [most migrations](../../docs/reference/feed.md#events) in place. After any other event with `resync` it copies that database anew, at about 40 MB/s.
- A database that is deleted, or whose feed is off, leaves the mirror.

### Events

A `schema` event has `tables` if the transaction only created or dropped tables, and added, dropped or renamed columns, each before it wrote to that table. Its rows then follow as a commit.
A table's new name, a rebuild and `ALTER COLUMN` give neither. A dropped table has no columns, and a new column has its `value` in all earlier rows:

```json
"tables": [{"table": "invoices", "columns": [{"name": "id", "was": "id"}, {"name": "currency", "value": "EUR"}]}]
```

### Cost and limits

On three [reference nodes](../../docs/internals/benchmark.md#reference-nodes) with firms of half the size, at the load that 15,000 writes a second put on each of five, the mirror had every commit within 1.5 s and took 0.6 of a core.
Writes' p99 rose from 21 to 112 ms. [The journal](change-feed.md) has the method.

| | |
|---|---|
| What is kept | 24 hours, up to 64 MiB or an eighth of the database's size limit; `--keep`, and `--max-size` up to 256 MiB. It counts in the database's size, but the limit rises to match |
| What has expired | Is never read, but stays in the file until later writes trim it, and in backups for as long as those are kept |
| One commit | 16 MiB and 250,000 writes of rows. More is a `reset` |
| Names of tables and columns | 8 MiB in what is kept, where they are repeated after each resync. More is a `reset`, and trims all before it |
| Not recorded | Virtual tables, virtual columns, SQLite's own tables and `user_version`. A table with columns named `rowid`, `oid` and `_rowid_` may make each write a `reset`, and then the mirror refuses its database |
| A full disk | A write whose entry needs a new page is refused. One that deletes rows runs, and may trim the oldest commits |
| The cluster | Needs version 4 |

### Reading it yourself

To follow a fleet, keep a cursor and a `version` for each database. Read a listed one to its end unless its version is the one that you kept; an empty version means that it may be deleted.
A `complete` list has all databases, so also read those that it lacks. An export has its cursor in the table `libsql_flotilla_feed_cursor`. No read is billed.
