# A copy of an import without a record got every migration

Status: fixed

**Found by.** Its fixer, as what remained of [a wider bug](imported-database-gets-its-migrations-again.md).

**How it showed.** A file was imported before the cluster had migrations, exported, and imported again with its manifest. The first migration left the original alone, and ran on the copy.

**Cause.** The note of an unknown past is in the directory, and followed no copy.

**Fix.** A fork or an undelete takes it from its source's row. An export's manifest and the backup's lists carry it, in fields that 0.1.0 ignores. A recovery gives it also to a database that the lists of that time still lack (`recovery-to-just-after-an-import-forgets-its-past`, found by the tester of the fixes).

**Test.** `cli.TestAnImportIsStillLeftAloneAfterAnExport` and `backup.TestAnImportIsStillLeftAloneAfterAnUndeleteAndARecovery`.

**Cost.** A read of the directory for each fork.
