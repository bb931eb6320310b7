# An import started a migration after its withdrawal

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** A withdrawal was answered while an import ran an earlier, slow migration. Six seconds later the import ran the withdrawn one, which deleted its rows. A hold was ignored alike. No release had this bug.

**Cause.** [Migrating a file before it is served](database-is-served-before-its-migrations.md) read the catalog only once.

**Fix.** Each migration goes by a reading that no answered hold or withdrawal can have outdated, as in a live database.

**Test.** `migrate.TestAFileStartsNoMigrationOnceThatIsWithdrawnOrItsNameHeld`.

**Cost.** Up to four readings a second while a file catches up.
