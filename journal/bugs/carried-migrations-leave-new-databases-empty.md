# A folder that was carried to another cluster was read under today's rules

Status: fixed

**How it showed.** 0.1.0 accepted a file with a string in double quotes. After an export and an import into a new cluster, `flotilla migrate` exited 0, and each new database then failed that file.

**Cause.** The rules were recorded only in the catalog, which an export lacks. The trial ran nothing, since each database had had the file.

**Fix.** A database's own record now says under which rules a file ran: only the earlier ones write its time in whole seconds. A submission asks the first 16 databases, and keeps the earlier
rules for a file that one of them has had so. A new column or table would have needed a change to every record that exists.

Another tool's history was never accepted anywhere, so it gets today's rules. Before `--applied-through` records its checksums, the command runs it on an empty file, and refuses what only today's rules refuse, also if an earlier run has submitted it (`left-alone-history-leaves-new-databases-failing`).
To give it the earlier rules would have let a database that is behind store a column's name in every row.

**Test.** `migrate.TestACarriedMigrationKeepsItsMeaning`, `TestOnlyARunUnderTheEarlierRulesIsTakenForOne` and `TestAHistoryIsAdoptedOnlyIfNewDatabasesCanFollowIt`.

**Cost.** Up to 16 reads for each new file, and a second if one of those databases is away.

**Found by.** The tester of the fixes to migrations and dumps.
