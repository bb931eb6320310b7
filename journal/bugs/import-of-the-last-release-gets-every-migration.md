# A database that 0.1.0 imported before any migration got them all

Status: fixed

**How it showed.** 0.1.0 imported a file with tables and no record, into a cluster without migrations. After the upgrade, the first `flotilla migrate` ran every file on it.

**Cause.** 0.1.0 made no [note of an unknown past](imported-database-gets-its-migrations-again.md), so nothing tells that database from one whose application made its tables here. A salvage loses the note too, and 0.1.0 did not mark the rows that it adopted.

**Fix.** Where no note could have been made, the past counts as unknown. `cluster upgrade` notes each database that has had no migration. So do the import of a salvage or an export from before that, a recovery to such a time, and a copy from before a record that 0.1.0 may have adopted. A later salvage reads the notes from the directory.
The tester of a first version found that it missed deleted databases and whatever the new program saved before the upgrade, and doubted files that 0.1.0 had run, as their bookmarks show.

**Test.** `upgrade.TestWhatTheLastReleaseHasImportedIsLeftAlone` and `cli.TestASalvageKeepsTheDoubtAboutAnImportsPast`.

**Cost.** Such a database needs `--applied-through none` once if its application made its tables. Until `cluster upgrade`, 0.1.0's documented rule holds.

**Found by.** The fixer of migrations.
