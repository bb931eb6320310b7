# An imported file's trigger ran without a limit of time

Status: fixed

**Found by.** The tester of the operator's tools.

**How it showed.** A migration set off an endless trigger in a file of 12 KiB, whose import then took a core for 15 minutes, and failed. No release had this bug.

**Cause.** [Migrating a file before it is served](database-is-served-before-its-migrations.md) started no clock.

**Fix.** Each migration has the time of a call there too. The database is then created, and listed as failed. The first fix went by the wall clock, so eight imports that shared a CPU all ran out of time, and were served unmigrated (`imports-at-once-are-served-before-their-migration`, found by the tester of the fixes). Only processor time counts now.

**Test.** `migrate.TestAMigrationInAFileHasItsLimitOfTime` and `database.TestAFilesWaitForTheProcessorIsOffItsClock`.

**Cost.** Such an import waits for the limit twice.
