# A fleet migration with no state of its own

**The problem.** Apply a file to 6,000 databases exactly once each, while nodes die and databases come and go.
"Once" is the easy half: the database inserts the migration's name into a reserved table in the same transaction, so a
second runner meets the primary key. The hard half is missing nobody.

**Options,** weighed on paper; only the last was built.

- *A cursor over the names, in the root database.* It misses a database created behind the cursor. Migrating on creation
  mends that, until the creating node dies between the two steps.
- *A row per database in the root.* A million rows and a million writes in the one database that is meant to stay small,
  and a deletion has to reach two places.
- *Migrate on first use.* It puts a check on the path of every posting, and the operator never learns that the job is done.
- *Two numbers on the directory's own row:* the last migration known to be applied, and the one refused. A new row starts
  at zero and a deleted one takes its numbers with it. The job is "ask the shards who is behind, visit them, write it
  down", progress is a `GROUP BY`, and failover is nothing at all. The trial on five databases is decided from the same counts.

Its price: once any migration exists, the coordinator scans the directory every 3 s, and each creation reads the root once,
migrations or not. Neither has been measured beyond five nodes. Counting 100,000 databases took 175 ms on the set-up below, so
the command and the console ask less often when answers are slow.

**Two traps in the SQL.** A file with its own `COMMIT`, or one that ends inside a comment and so swallows ours, breaks
atomicity; files are split with `sqlite3_complete` and such ones refused. And the usual recipe for rebuilding a table begins
`PRAGMA foreign_keys=OFF`, which SQLite ignores inside a transaction, so its `DROP TABLE` would cascade and delete the
children. We move that pragma ahead of the transaction and check the keys before the commit.

**Measured:** adding a column to 6,000 databases. Five nodes *and* the load generator shared two CPUs of a busy machine, with
data in memory. `flotilla bench month-end --phases migrate` repeats it.

| Page of visits | Syncs | Writes/s | Took | Worst 10 s p99 |
|---|---|---|---|---|
| 200 | free | 0 | 22.7, 19.4, 19.5, 19.2 s | |
| 200 | free | 1,500 | 27.6 s | 95 ms |
| 200 | 2 ms | 10 | 29.4 s | 102 ms |
| 200 | 2 ms | 1,500 | 72 s, with 1,059 refusals | refusals |
| 200 | 2 ms | 1,500 | 29.3 s | 93 ms |
| 500 | 2 ms | 10 | 20.6 s | 58 ms |
| 500 | 2 ms | 1,500 | 19.8 s | 62 ms |

The pace of 400 visits a second, which [now holds only on busy nodes](upkeep-by-what-is-spare.md), sets a floor of 15 s. Between pages the job waits for its slowest visit and for the directory,
which is why pages grew to 500. The 72 s run is not explained. Other work may have been on the same CPUs, as the generator
itself ran 22 ms late against 5 ms in the others; its audit passed. A profile of a quiet run put the cost at 15% of a CPU
per node.

**What the test of deaths found** was not in this package: a database created just after a node's restart got only two
replicas ([bugs.md](../bugs/earlier.md)).

## Details that the manual leaves out

These hold for 0.2.0.

### Running a job

- The job runs in the cluster, and outlives the command and any node. `flotilla migrate` alone shows how far it is. In each [cell](../../docs/reference/cells.md) it takes the CPU that clients leave, and goes at up to 400 databases a second if they leave none.
- The command changes nothing if a file was edited after some database took it, or if a new file does not sort last. Other line ends, or a byte order mark, are no edit.

### Trying it on a few first

Until then, the first command can add databases, up to 100 at a time.

### When a database refuses

- The file is wrong, and a database of its trial does not answer. That one may have taken it. Wait until it answers, or withdraw the file.

### HTTP

| Request | Does |
|---|---|
| `POST /v1/migrations` `{"name","sql","after","only"}` | Appends a migration; 202. Empty SQL needs `"blank":true`. With `only`, a list of databases, it goes to those and is paused; its status then has the counts `only` and `only_done`. Repeating it changes nothing; other SQL under that name is 409, and so is a withdrawn name. `after`, if given, must name the latest. A migration that has stalled without changing any database is dropped, with those behind it, by one that does not claim to follow it |
| `GET /v1/migrations/{name}` | `{"name","state","done","failed","held","total","checksum"}`, over the databases that exist now. `failed` includes those stuck at an earlier one. `in_doubt` counts those of a failed trial that have yet to say whether they took it. The state is `running`, `paused`, `done`, or `withdrawn`, which has no counts |
| `GET /v1/migrations` | `{"migrations","withdrawn","held"}`: those in force, the names of the others, and the names that are held. `"notes_pasts"` is always true |
| `DELETE /v1/migrations/{name}` | Withdraws it. It may be repeated. It takes a [deadline](../../docs/reference/api.md#requests-that-arrive-late) |
| `POST /v1/migrations/retire` `{"names"}` | Retires up to 1,000 names, which then count as withdrawn. 409 if one is in force |
| `PUT /v1/databases/{name}/hold`, `DELETE` | Holds a name; releases it. `GET` gives `{"held","id"}`. With that `?id=`, either is refused (409) once the name has been held, released, created or deleted since |
| `GET /v1/databases/{name}/migrations` | `{"applied"}`: the names in that database's own table |
| `GET /v1/migrations/{name}/failures?after=` | `{"failures":[{"database","migration","message"}],"next"}` |
| `POST /v1/migrations/{name}/retry`, `/resume`, `/skip/{database}` | As the flags above. With `?checksum=`, each is refused (409) if the migration has been replaced. A skip also takes the database's `id` |
| `POST /v1/migrations/rehearse` `{"database","migrations":[{"name","sql"}]}` | A dry run on one database: `{"pending","untried","error"}`. It may have `applied`, as below. With `"check_only":true` it judges the record, and runs nothing |
| `POST /v1/migrations/adopt` `{"database","applied":[{"name","checksum"}]}` | Records those as applied, if the database has tables and no record: `{"adopted"}`. 409 if it was said to have had fewer, and has run none since: add `"amend":true` |
