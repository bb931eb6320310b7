# The change feed, checked

Attempts to break the feed, its routes and its two consumers, by a reader who had written none of them but the scope `feed`. The verdicts are model-labelled.

## What broke

| Attempt | What happened | Now |
|---|---|---|
| A replica has heard of a new term, and still ends in an entry of the old one | A database's `version` had the replica's term, so a later commit at that index could get one that was listed already. A consumer would skip it until the next write. Found by reading, and shown by a unit test only | It has the last entry's term |
| Three tables in turn, each with a column name of 9 MiB | Every page is read with all shapes, which then exceeded a response. No read of that feed succeeded, not even `last=0` | Beyond 8 MiB of shapes, the feed is trimmed and says `reset` |
| One firm's table has 1,996 columns, and another firm adds a column to its table of that name | The mirror's table is at SQLite's limit, so **the second firm stalls**, with warnings and exit status 3. It goes on once the first is deleted | Not mended: any smaller limit can be filled too. The manual says it |
| A table with columns named `rowid`, `oid` and `_rowid_` | Each write is a `reset`, and the mirror lacked the table without a word | The mirror refuses that database, and says why |

Only read, and left: the mirror also lacks an imported table that is named like a full-text index's shadow, which cannot be written to.
The sender says nothing of a database that is deleted before its first delivery.
Shapes are not counted in `max_size`, and each page reads them all: 600 after 300 migrations.

## What held

- **Tokens.** On three nodes, a database's tokens and those of `sql`, `observe`, `provision` and `metrics` get 403 for changes, the list, exports, reverts and turning a feed on. `observe` sees the setting. `feed --match` neither reads nor lists another database.
- **SQL.** `INSERT` or `REPLACE … SELECT *`, `CREATE TABLE AS` and a full-text index's external content do not reach the feed's table. An import is refused whose view, trigger, virtual table or foreign key has one of its names.
- **Replay.** Random batches, keyed ones too, and reverts of them give the database when replayed, on 45 seeds. `TestBatchesAndTheirRevertsAreInTheFeed` keeps twelve. A write whose `RETURNING` fails leaves no entry.
- **Faults.** `TestTheConsumersMissNothingWhateverHappens` passes with `-seeds 40`.
- **Odd input.** Ten malformed or extreme queries are answered or refused with a reason. `db log` escapes control characters in names and values. The mirror takes tables and columns named `_database` or `_key`, or with an empty name.

Not tried: a cluster of mixed versions, a rescue, and more than one cell. `test/upgrade`, `test/feed` and `test/elastic` have those now.
