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
