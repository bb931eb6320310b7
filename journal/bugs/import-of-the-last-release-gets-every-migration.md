# A database that 0.1.0 imported before any migration gets them all

Status: open

**How it shows.** 0.1.0 imports a file with tables and no record, into a cluster without migrations. After the upgrade, the first `flotilla migrate` runs every file on it.

**Cause.** 0.1.0 made no [note of an unknown past](imported-database-gets-its-migrations-again.md), so nothing tells that database from one whose application made its tables here. A salvage loses the note too, and 0.1.0 did not mark the rows that it adopted.

**Left to try.** `cluster upgrade` could note every database of a cluster that has no migrations. Each cluster whose application makes its own tables would then need `--applied-through none` once.

**Test.** `upgrade.TestWhatTheLastReleaseHasImportedIsLeftAlone`.

**Found by.** The fixer of migrations.
