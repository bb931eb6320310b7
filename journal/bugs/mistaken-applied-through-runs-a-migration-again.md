# A corrected `--applied-through` was ignored, and a migration ran again

Status: fixed

**How it showed.** `--applied-through 1` was a mistake, and file 2 failed. `--applied-through 3` passed over the database, and after `--skip`, file 3 turned 1234 into 123400. `--skip` did the same to a database that was left alone.

**Cause.** Any record made the flag pass over a database. `--skip` gave one a record, which ended the doubt about its past.

**Fix.** The flag is refused if a database was said to have had fewer files, and has run none since. `--amend` corrects the record. A first version took `--skip` for that, and so skipped further files for a command that 0.1.0 documents. `--skip` alone is refused for one that is left alone.

**Test.** `cli.TestAMistakeAboutADatabasesPastRunsNoMigrationTwice`.

**Cost.** The flag is refused too while a database that rightly lacks those files is held, or has failed the first of them.

**Found by.** The tester of the operator's tools, as a lead.
