# A copy of an import without a record gets every migration

Status: open

**How it showed.** A file is imported before the cluster has migrations, exported, and imported again with its manifest. The first migration leaves the original alone, and runs on the copy.

**Cause.** The note of an unknown past is in the directory. It follows no export, fork or recovery, and 0.1.0 made none.

**What was tried.** Nothing yet. To leave alone every database with tables and no record would close it, and would ask for `--applied-through none` wherever an application has made its own tables.

**Test.** `cli.TestAnImportIsStillLeftAloneAfterAnExport`.

**Found by.** Its fixer, as what remains of [a wider bug](imported-database-gets-its-migrations-again.md).
