# Upkeep by what is spare

**Problem.** On three nodes of two CPUs, a migration of 20,000 databases left over half of the CPU idle, deletions ran at 500 to 600 a second, and an import took 1.7 times as long as stock `integrity_check`.

## What changed

| What held it back | Now | By itself |
|---|---|---|
| Migrations began 400 visits a second, and more only after each 8,000, whatever the load. With 8,000 files waiting for a checkpoint, each page slept for 2 s | Visits follow each other at once until the steward's CPU is 78% busy, and are back at 400 a second from 82%. With 16,000 files, a page waits only until there are fewer | 37 s to 18.7 |
| The job's own work then looked like a shortage | In a cell with under 100 requests a second, full pages go unpaced, 48 at a time. That count is up to about 4 s old | 18.7 s to 14.1 |
| Each deletion ran `CREATE TABLE IF NOT EXISTS`, so the shard compiled all its statements anew | Only if the table is missing | The shard fell from 25% of the CPU to 8% |
| Each node took four deletions at a time, so each had its log syncs to itself | 32, while fewer than 16 of its databases are being written | 5.5 log syncs a deletion to 1.3 |
| Each replica synced the same two directories | Those who ask at the same time share a sync (`disk.SyncTogether`). No step changed its place, and each still waits for a sync that began after it | Not timed alone. On a fast disk, 20 syncs a creation became 19.6, and 8.2 of a deletion's, beside the log's, 2.9 |
| A new database was given its migrations in a file. That was opened again to find nothing left, and then at its leader to tell the directory so | The publication notes the last migration, and the creation only checks that no other is due | 8.3 ms of CPU, in 8c37632c, to 5.5 |
| An import was checked with 8 MB of cache, and two fifths of that went to reading pages again | It borrows up to 96 MB, if the node has twice that to lend | 8.4 s to 6.2 |

## Figures

Three nodes with two CPUs each of a Xeon, no TLS, data in memory, 128 clients. The builds ran alternately, and differ in more than the above.

| | 8c37632c | Now | Bar |
|---|---|---|---|
| Migrating 20,000, s | 36.8, 38.9 | 14.1, 15.0, 18.0 | 15: **met in two of three** |
| Creations a second: 4,000 empty | 1,475, 1,412, 1,358 | 1,699, 1,686, 1,214 | 1,500: **met in two of three** |
| 20,000, each with a migration | 582, 443, 480 | 926, 923, 668 | **Missed** |
| Deletions a second: those 4,000 | 587, 516, 577 | 1,774, 1,642, 1,331 | 1,500: **met in two of three** |
| The 20,000, just after their migration | 489, 449 | 1,475, 1,430, 1,298 | **Missed** |
| Importing 206 MB, over stock `integrity_check` | 1.65, 1.68, 1.59 | 1.23, 1.24, 1.28 | 1.2: **missed** |

The last new run and the last two old ones came an hour later, when the stock check was up to a fifth slower; the third old one was cut short. That new run was of a later commit (c9b5878f against cac33be3), and created empty databases
more slowly than 8c37632c did beside it. Whether that is noise was not found out. Nothing here was aimed at empty creations: the 600 a second of the first experiment were those of 16 clients, or had a migration.

On the machine's disk, one run of an earlier state (3564b9a0) migrated in 21 s, created 1,527 empty databases a second, and deleted 1,468 of those and 1,031 of the 20,000. With 16 clients it created 648 and deleted 834.

**Beside month end**, on three secure nodes of one CPU with data in memory, 6,000 databases at a tenth of their size and 9,000 writes/s: the migration took 17.8 s twice, and the worst 10 s had a p99 of 50 and 46 ms.
With 8c37632c it took 22.6 s, at 103 ms. Those runs were ended before their audits were. The benchmark's `migrate` phase had been migrating nothing, since its imports said nothing of their past.

**Idle**, 50,000 empty databases on five nodes, 35 s after the last creation: the median node had 150 MB twice, against 195 and 192, and used 2.5 and 2.7% of a CPU, against 3.0 and 2.5.
A million were not tried. By arithmetic, [the listings](cold-routes.md) add 12 to 23 MB to such a node's 1,200.

## What stands in the way

- **A creation with a migration** takes 5.5 ms of CPU, and 1,500 a second allow 4. An empty one takes 2.7, in a flat profile of six HTTP calls and three transactions. The rest is SQLite, and three files with six syncs each.
  A prepared file cannot be used twice, since a migration may call `random()`. Putting a small file into the log would only move its syncs to a checkpoint. Batches of calls between nodes would save about a tenth, by the profile; they were not built.
- **An import** is three quarters SQLite's own check, on one core. Checking half of the indexes on a second connection should bring it under stock's time, and was not built.
  The first leader gets its copy after the others, since a founder that is asked for its vote before it exists counts as lost.
- **A migration's** last 12,000 visits share the CPU with checkpoints, which are forced beyond 8,192 changed files. On a slow disk those set the pace.
