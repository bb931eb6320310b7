# A paused migration took no correction once its refusal was gone

Status: fixed

**How it showed.** After the database that had failed a trial was deleted, the corrected file was refused as other SQL. A recovery leaves the same state.

**Cause.** A correction needed a refusal in the directory, which no backup keeps.

**Fix.** The pause is enough, unless `--only` made it. A first version forgot that once the chosen databases were deleted, as its tester found. The list of the trial's databases still shows that none has the file.

**Test.** `cli.TestAMistakeAboutADatabasesPastRunsNoMigrationTwice` and `migrate.TestAMigrationOutlastsItsOnlyCanary`.

**Found by.** A fixer of backup, as a lead.
