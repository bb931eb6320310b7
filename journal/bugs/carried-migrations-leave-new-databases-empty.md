# A folder that is carried to another cluster is read under today's rules

Status: open

**How it showed.** 0.1.0 accepted a file with a string in double quotes. After an export and an import into a new cluster, `flotilla migrate` exits 0, and each new database is then listed as having failed that file.

**Cause.** The rules are recorded in the catalog, which an export lacks. The trial runs nothing, since each database has had the file.

**Fix.** None yet. [Starting afresh](../../docs/migrations.md#starting-afresh) is the way out.

**Test.** `migrate.TestACarriedMigrationKeepsItsMeaning`.

**Cost.** None.

**Found by.** The tester of the fixes to migrations and dumps.
